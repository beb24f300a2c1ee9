# fix-71 to fix-73: a seal without a body halted servers of 0.4.0

- **Found by:** an independent test by a model, of the fix of [erase-01](erase-01-all-servers-erase-an-unsealed-body.md).
- **How it showed:** all members erased a body, and sealed its stub under protocol version 8. A mirror of 0.4.0 with the body halted with `checkpoint_mismatch`, also after its upgrade. So did a member that went back to 0.4.0, and beside over `f` of those no order for that stripe was sealed.
- **Cause:** members left a body or a lost stripe out once all of them had announced version 9. That says nothing about mirrors, or about the future.
- **Fix:** both omissions need the active version 9, at which a server of 0.4.0 stops with `upgrade_required` and continues after its upgrade. Under version 8, `sealing_delayed` names the position and both steps that end the wait.
  `holding` still ignores an erased body once all members have announced version 9, because every release follows that record.
- **Defaults:** a member that would leave something out but for the version proposes version 9, once every member has announced it. The vote policy passes that, and `vote_version_percent = 0` opts out.
  The trigger is the omission's own rule, which `f` liars cannot meet alone. Members start in groups that double in size, and none proposes beside an equal proposal, over its own open one, or twice in one run.
- **Rejected:**

  | Option | Why not |
  |---|---|
  | New federations start in version 9 | The genesis file would need a new version or parameter. Founders, mirrors and clients of 0.4.0 could not use it, or would silently execute another version. The founding guide has the proposal as a step instead |
  | Only an operator raises the version | The first version of this fix. It spared mirrors of 0.4.0 a halt, but brought erase-01 back with default settings |

- **Cost:** such a seal ends the way back to 0.4.0, and mirrors of that release stop until their upgrade.
- **Tests:** `omitted_bodies::version_8_seals_no_omitted_body_*`, `one_member_proposes_version_9_*` and `an_order_beside_a_lost_stripe_*` in `ledger`. On real processes, `orders::an_order_lets_sealing_continue_*`, which is that of 0.4.0 with the opt-out, and `version_9_lets_sealing_continue_*`.
