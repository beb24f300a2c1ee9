# core-02: two servers that lied at different times stopped all commits

**Found by** an independent test of the peer protocol, by a model.

**Symptom.** Two of four servers sent invalid shares in turn, and both were repaired. No submission was saved afterwards.

**Cause.** The senders of invalid coin shares were ignored until a restart, so a round could have a quorum and fewer than `f + 1` usable shares.
The senders of invalid checkpoint shares and aggregates were ignored likewise.

**Fix.** The coin's set is reset when a round with a quorum has too few other shares, which `f` liars cannot cause. The invalid shares of each round are
remembered, so none fails twice. The certifier's set is reset when a certificate is overdue, at most every 5 s.

**Rejected.** Checking a skipped checkpoint share as soon as it would complete a quorum: liars whose shares arrive first would cause failed
aggregations in every commit.

**Not changed.** Proposals do not pause for lack of a coin. That now takes more than `f` invalid shares in one round.

**Tests.** `combines_the_valid_shares_of_servers_that_sent_invalid_ones_in_earlier_rounds` and
`an_overdue_certificate_uses_the_share_of_a_repaired_server_after_the_reset_interval`. In the case 38 of 38 submissions are now saved (one run).

**Cost.** While certificates are overdue, each liar can cause one failed verification every 5 s, and a repaired server's share can wait that long.
Not measured. No change of format or protocol.
