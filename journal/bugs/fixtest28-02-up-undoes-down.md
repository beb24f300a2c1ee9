# fixtest28-02: a waiting `cluster up` undid `cluster down`

- **Found by:** an independent test of the fix of fixtest23-05, by a model.
- **How it showed:** `down` reported four stopped servers, and all were `current` 8 s later.
- **Cause:** `up` starts a server that exits while it waits, and `down` ignored that command's lock.
- **Fix:** `down` repeats its stop until the lock is free. `up` starts each server at most once, and then ends.
- **Test:** `down_also_stops_the_servers_that_a_waiting_up_restarts`.
- **Cost:** beside a suspended `up`, `down` takes 10 s longer, and that `up` can still start servers once it continues.
- **Rerun:** the servers stay stopped, and `up` exits with 1.
