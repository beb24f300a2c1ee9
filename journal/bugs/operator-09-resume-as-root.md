# operator/09: no server started after `sudo rampart resume`

**Found by** an independent test of the operator's tools, by a model.

**Cause.** The steps replaced files of `data/` with files of the caller, which the service's user could not open.

**Fix.** Every step refuses, before it writes, unless its user owns `data/`, or the key file if `data/` is lost. The message gives the `sudo -u` option.

**Test.** `only_the_owner_of_the_data_directory_may_run_a_step`. The case stops at the refusal. A copy that then runs the steps as the service's user holds.

**Cost.** A script that runs the steps as root on another user's home must change.

**Rerun after the fixes of ops3-01.** In a copy of the case, every step refuses root, and then succeeds as the service's user.
