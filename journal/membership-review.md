# Review of changes of configuration, the resume and vote policies

A model that had written none of it tried to break [the argument](../docs/membership.md#m8-switch) against the code: the control state, key generation, the switch, the chain in servers
and both clients, the resume's state machine, the vote policies and rolling upgrades. It found no fork and no void receipt with at most `f` faulty members.

## Findings

| Finding | Evidence | Fix |
|---|---|---|
| The chain bounded retired keys by position only. With `q` of them, one server could sign an old position in a later *epoch*. A client that knew the whole chain then rejected every true certificate as outdated, for good | Two new vectors verified. By reading, a feed could also end with a false rollback, and one export could block a resume or suppress its refusals | The chain also bounds their `commit_index`. Both clients forget a checkpoint that a later transition invalidates |
| `resume plan` and `sign` failed with "this server stores no entry before position P" if any certificate lay in pruned history. A lagging server's export suffices, and so does a server's own stored evidence. No option overrode it | Two of four simulated seeds had no plan. In the others the root was still readable | A pruned root is not compared, as on a running server |
| Once a member has been absent for 30 days, or 90% announce a version, each liar can replace its proposal before the votes arrive. Every honest server voted on each replacement, past admission: `f * q`, or 35,000 events a second at 400 members (calculated) | A unit test has six votes for six liars after one sample | One vote after each sample, the oldest proposal first: at most `n` events a second |
| A server went back to the earlier program after its `ready`, before the activation, as the guide allows. The record still counted, so the version was activated with two of four servers | Two real builds under load: commits stopped until that server had upgraded again. No event was lost | Its announcement of the lower version withdraws the record. One that stops or goes back within the last commits before the activation still counts toward `f` |
| `member list` showed the active version for a founder that had never announced one, and so for exactly the servers that halt with `upgrade_required` | The same run | Such a founder has the version of the genesis |

The first finding also made a clause of `is_current_checkpoint` unnecessary. It accepted a handover under an epoch's first index, which no resume has signed since [it certifies the final commit itself](resume-machine.md).

## Limits that remain

| Limit | Why it stays |
|---|---|
| `q` retired keys forge receipts and pages up to their own `S`, also for a client that knows the chain | Old receipts must verify offline. The manual had named only verifiers without the chain |
| With those keys, a faulty peer can attach a false state to true old entries, which halts a downloading server. Found by reading | [Fixed since](bugs/journal-11-forged-state-halts-a-download.md) |
| Liars' announcements count toward `vote_version_percent`. A tenth of the members can then halt at the activation while `f` liars fall silent, and commits stop until they upgrade | Only a threshold of 100% avoids that, and one absent member would block it |
| Any one member's proposal ends the time in which servers can go back, once 90% have upgraded | `vote_version_percent = 0` on `f + 1` honest servers prevents it |
| Additions do not check `segment_bytes` against the member count, as the founding does | Every value from 1 MiB on suffices for 1,024 members |

## Attacks that failed

These were checked by reading.

| Target | Attack | Why it fails |
|---|---|---|
| Descriptors | A liar rotates to a joiner's certificate key, with its public proof of possession, which would void the proposal | The certificate key also signs the identity key |
| | It copies the whole descriptor | The key's first announcement names its member |
| Control state | Repeated keys, IDs of rotated members or requests beside a churn limit reach `a planned change fits` | The builder checks all present and next members, and only a request to leave can exceed the limit |
| | A downloaded control event lacks its body, and reaches the assertion | The decoder rejects that stub |
| | Aborts overflow the shifted timeout | A proposal expires after four |
| Coin | A complaint's key has a small-order component, so that it verifies but decrypts no honest share | Verification checks the subgroup |
| | A dealer copies an honest dealer's ciphertexts, and provokes their disclosure | Each decryption key covers the dealer |
| | A dealing or approval of an aborted change counts for the next | Both cover the change ID, which covers the start position |
| | The pending coin overwrites the active one's file | The files alternate with activated changes only |
| Switch | An earlier process of a joiner has signed in the new DAG | The running process's event is ordered before `S` |
| Chain | Retired keys give a joiner another snapshot, head or fork proof | Each must name the newest members |
| Resume | A relay changes a plan's unsigned `final_index` | Each signer computes it, and it is part of the signed checkpoint |
| Policies | A partition makes honest members look absent | Only a `current` voter counts time, and `min_member_count` bounds the removals |
| | A relay delays a policy's vote past the operator's, or liars propose no action | The record counts only as a first vote, and the proposal must have an effect |
| | Daily requests of liars occupy the queue | They share one change a day, which honest members complete alone |
