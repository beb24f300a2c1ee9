# X2: old batches for two honest servers take over 3 s

Open, and within the promise of 5 s. Found by a model's reading of the commits since `920c0be`: `84cebd1` raised the limit to 3.5 s.

**Cause.** The batches of 32 rounds fill the two downlinks. About half of all seeds exceed 3 s.

**Test.** `partial_batches::commits_take_under_3_seconds_while_two_honest_servers_get_old_batches` has the original limit, and is expected to fail: 3.04 s on the original seed. It continues with further seeds if that one passes.

**Failed attempts.** Five seeds take 2.7 to 3.0 s. Requesting no overdue batch on a congested downlink gave the same range, and never requesting one gave 2.8 to 3.2 s.
Treating every downlink as always congested gave 2.5 to 2.9 s, but adds 0.5 s to every timeout. The liars send those batches unasked, and the model has no limit on reads.
