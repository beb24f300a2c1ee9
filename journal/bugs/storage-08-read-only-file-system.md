# storage/08: a halted server failed reads on a read-only file system

**Found by** an independent test of storage, by a model.

**Cause.** Every file was opened for writing, and a read failed if it could not rewrite a corrupt derived record.

**Fix.** Reads open files read-only, and the rewrite is optional.

**Test.** `read_only_file_system_is_still_served`. The case holds.

**Cost.** The newest segment can have two descriptors.
