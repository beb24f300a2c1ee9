# journal-21: a rotation beside one absent member gave `no_quorum`

- **Found by:** the checker of clients' requests.
- **How it showed:** on four processes with one killed, each of four rotations made the other three `no_quorum` for 60 to 230 ms, in which they refuse submissions.
- **Cause:** the switch closes the links of the retired key, and the state counted only open links.
- **Fix:** while a rotation is pending, and for 2 s after it, a member whose link closes counts as reachable for 2 s. `current` still needs a fresh log, so the label promises what it did.
- **Rejected on paper:** keeping the old links, which a thief of the retired key would keep too. Opening the new links before the switch needs two links to one peer.
- **Test:** `only_a_link_that_closes_during_a_rotation_counts_until_its_timeout`. In a rerun of the four rotations, polled every 3 ms, no server left `current`.
- **Cost:** a member that crashes during a rotation is reported 2 s later.
- **Not addressed:** the delays of a large change of members on machines that are [short of CPU time](../years.md).
