# review/01: after a resume, damage in a different old block on each server was never repaired

**Found by** an independent review of the code, by a model, which showed it on processes.

**Cause.** Each log ended before its epoch's first certificate. Such a server served nothing, and accepted nothing without a proof that only a complete log can give.

**Fix.** It serves its entries without that proof. A requester uses such a reply only up to the first state that it has stored itself behind the damage, and then reattaches its own blocks.
Any other requester treats the reply as a refusal, so a joiner still stores no void entry.

**Rejected.** Accepting every certificate up to the size of the epoch's first checkpoint admits void ones after two resumes or a fork. Holding the gap in memory until it meets the own state has no bound.

**Limit.** If a gap contains the point of a resolved fork, a source with the void branch can fill it with that branch's blocks. The server then halts at its own state, and signs nothing.

**Tests.** `split_attempts::damage_in_another_block_of_the_old_epoch_on_each_server_is_repaired`, `random_orders::`. The case holds.

**Cost.** Part of peer protocol 6: the previous release would exclude a source of such replies.
