# storage/10: a halted server refused every account lookup

**Found by** an independent test of storage, by a model.

**Cause.** A halt can leave the store ahead of the label, and a lookup waited for the label to reach the end of the store.

**Fix.** It waits only for the position of the registration, and gives 404 at the label's position if that is not reached.

**Test.** The log's model checks the position that `find_registration` returns. The handler has no test of its own, because the state needs a halt in one particular step. The case, which is a race, held in one run.

**Cost.** None.
