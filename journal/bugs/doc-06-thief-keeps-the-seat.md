# doc-06: a thief of the identity key rotates first (open)

- **Found by:** a reading of the manual, by a model.
- **How it shows:** the thief's request is the member's one request of the day, and its rotation retires the owner's keys. The others must `--replace` the member.
- **Cause:** until `set-operator-key`, the owner has no secret that a copy of the home lacks. A thief and an owner that swap roles then produce the same log, so no rule of execution can prefer the owner.
- **Test:** `the_owner_of_a_stolen_identity_key_keeps_its_seat`, an expected failure.

| Option, on paper | Why it is no fix |
|---|---|
| `init` creates an operator key | It lies in the same home until the operator moves it, which is the work that `set-operator-key` takes today. Descriptors have no such field, so each member would also need a request |
| A rotation waits for days, and the old key can veto it | The thief vetoes the owner's rotation in turn, and keeps signing meanwhile |
| Two conflicting requests remove the member | A thief could remove honest members, past `min_member_count` or not at all |
| A rotation needs the others' votes | They can then judge by another channel, as they do for `--replace`. Every routine rotation would need 267 operators |

The seat counts toward `f` from the theft on, whoever rotates.
