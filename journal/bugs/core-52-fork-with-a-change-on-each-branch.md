# core-52: the guide did not resolve a fork with a change on each branch

- **Found by:** an independent test of the core, by a model.
- **How it showed:** the kept branch had added a member, and the other one had changed a parameter. The emptied servers stayed at position 0, and the hint of `plan` did not help.
- **Cause:** the guide moved only `data/` away. The home's `configurations.json` restored the discarded transition, which hid the kept one of the same number.
- **Fix:** the choice of a branch is also the choice of a chain, so the guide's step replaces that file by the kept branch's. `plan` on a halted server names that step if servers lag.
- **Rejected on paper:**

  | Option | Reason |
  |---|---|
  | An empty server takes a peer's conflicting transition | Retired keys could give every restored server another history. Both transitions are of one epoch, so no certificate ranks them |
  | `follow --discard-changes-after 0`, or deleting the file | The server also forgets the shared changes, and accepts the founders' retired keys until a peer informs it |
  | That option with the position of the fork | A halt names only a position at which the logs already differ |

- **Test:** `a_fork_with_a_change_on_each_branch_is_resolved_with_the_kept_chain`. Without the fix it fails at the hint.
- **Cost:** the operators exchange one more file. It is verified from the genesis, but one with transitions of retired keys passes too, so it must come from a trusted operator.
