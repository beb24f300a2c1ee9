# K18: many aged accounts take the whole capacity (partly open)

**Found by** the project's own journal.

**Symptom.** By calculation, 3,700 accounts at their quota fill 400 servers.

**Cause.** A congested server treated all aged accounts alike.

**Fix.** An account that has exceeded a sixteenth of its rate by 1 MiB is heavy. While the queue is half full and other aged accounts submit, heavy
ones are refused. Displacing ordinary accounts for more than some minutes now takes about 60,000 accounts (by calculation; not run on processes).

**Failed.** A congested server refused an address that had sent over a sixteenth of its recent bytes, and more than the mean address. That stopped one address with
many accounts, and was dropped in review: it also cut the honest users of a gateway or a NAT address to a sixteenth of the capacity. 16 addresses evade it, and behind the
shipped proxy it sees only one.

**Open.** Registration is free, so a sender can divide its load until each account looks ordinary. The server then gets the same requests as from that many
honest users, so no rule can refuse only one of the two. A lower threshold only raises the count. A complete
fix needs a price or an identity for accounts, which the ledger's rules do not have.

**Tests.** `accounts_that_use_their_whole_rate_yield_to_others_in_congestion`. `many_accounts_at_a_low_rate_yield_to_others_in_congestion` is expected
to fail.

**Cost.** A heavy account is refused earlier in an overload. A sampled account's record lasts 66 s instead of 4.
