# report-14: `storage verify` accepted a damaged day proof (fixed)

- **Found by:** an independent test by a model.
- **Effect:** a truncated `day-proof-0` was reported as "not exported yet", with exit code 0. An empty `genesis.json` passed too, and the server never replaced the proof.
- **Cause:** the reader returned `None` for both a missing and an undecodable object. The server trusted the listed name.
- **Fix:** one reader for all small objects, which tells missing, damaged and unreachable apart. `verify` compares `genesis.json` with the trusted file, and refuses a missing proof up to `last-position`. After each listing the server compares these objects with its own bytes.
- **Test:** `exports::verify_names_each_damaged_object_and_the_server_replaces_it`.
- **Cost:** one `GET` for each day proof at a start and once a day.
