# core-23: a passed proposal vanished when its proposer left

Fixed from protocol 9 on. An independent test by a model found it.

**How it showed.** All five members voted for an addition. Its proposer left, and the proposal disappeared without a cause.

**Cause.** The state keeps proposals by their proposer, and each switch dropped those of former members.

**Fix.** Open proposals stay until they end or expire. Protocol 8 must execute as 0.4.0 does, so there another member has to propose it again.
The script that showed it still fails for that reason. A copy that first activates protocol 9, and expects each configuration number one higher, passes.

**Test.** `control::tests::changes::passed_proposal_outlasts_its_proposer_from_version_9`.

**Cost.** A change of the execution in protocol 9.
