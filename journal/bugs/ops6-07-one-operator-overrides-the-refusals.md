# ops6-07: one operator's `--discard-after` voided receipts on all servers

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** one operator forced `plan` and `finish`. The others' `finish` refused, so they started over and ran `follow`, as the manual says. No step refused after that.
- **Cause:** only `plan` and `finish` checked for absent servers. But the decision falls at `sign`: with a quorum of signatures, any one server can start the epoch.
- **Fix:** `sign` makes that check on the exports. A signer with a lost disk always makes it, and every such plan needs more than `f` of those.
- **Limit:** a risk that shows only after a quorum has signed, such as a late export, still stops only each server's own `finish`. See fixtest16-02 and read-05.
- **Tests:** `the_consent_of_one_operator_gives_no_quorum_of_signatures`. Seven tests that reach `finish` through such a plan now consent at `sign` too, or remove an export after it. Their assertions are unchanged.
- **Cost:** a signer with a lost disk needs the exports in its directory.
- **Rerun:** the original script now ends at the new refusal of `sign`.
