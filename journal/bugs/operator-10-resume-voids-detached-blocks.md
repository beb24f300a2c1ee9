# operator/10: a resume silently voided the intact blocks behind one flipped bit

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** All 35 receipts became void, and every step exited 0.

**Cause.** The steps took the head before the damage for the whole log. They read neither the later blocks nor the rounds of the write-ahead log.

**Fix.** A step finds the last intact certificate behind the damage, and the export carries it. `plan`, `sign` and `finish` refuse a plan that ends before any such certificate, and name the server and
the position. A server also refuses if its own last vertex does not connect to its log, which exposes a lost segment, or if the plan is shorter than one that it has signed. `--discard-after POSITION` overrides
a refusal for that plan size only. A corrupt certificate alone no longer ends the log (storage/06).

**Tests.** `refusals::every_step_names_the_entries_behind_a_damaged_block`, `a_server_whose_log_has_lost_its_end_signs_no_shorter_plan`. The case holds, also with `--entry`.

**Cost.** With damage, each step reads the frame headers of the detached blocks. Not measured.
