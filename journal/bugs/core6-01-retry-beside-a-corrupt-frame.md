# core6-01: a retry of a saved event got 202 at once beside a corrupt frame

- **Found by:** an independent test of the core, by a model.
- **How it showed:** after 4 to 12 ms, with `wait_ms` of 8,000.
- **Cause:** the proof needs the neighbouring entries, and its failure ended the request.
- **Fix:** a JSON submission repeats the proof until `wait_ms` ends. A bulk reply still reports such an event as unknown, since a wait would hold up its other frames.
- **Test:** `a_proof_waits_for_a_repair_until_the_deadline`.
- **Rerun:** the receipt arrives after 0.5 s, in 3 of 3 cases.
- **Cost:** none.
