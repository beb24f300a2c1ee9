# K19: one sender keeps the young accounts' quota closed (open)

**Found by** the project's own journal.

**Symptom.** A flood from new keys gets other registrations refused.

**Cause.** All young accounts share one quota, because keys are free.

**Fix.** None. A registration holds only a new key, a nonce and a signature, so one sender's flood has the same distribution as a wave of real
sign-ups. A rule that bounds the growth of the log must refuse both in the same proportion.

**Considered.** A reserve for registrations, or for short ones: the sender switches to those, and other young events lose half of their burst. A limit
on requests at the proxy: one bulk request a second exceeds the quota. Proof of work or invitations would separate the two, and change the event
format and every client. The one byte in 32 that aged accounts earn goes to whoever asks first.

**Failed.** An address with over a sixteenth of a quota's recent bytes had to leave the last sixteenth of its burst to others. On four processes, refusals of 400
registrations from a second address fell from 7 to none (one run). It was dropped in review. A proxy or a NAT address is always such an address, and the quota
is common to all servers. So a wave of direct sign-ups anywhere took the whole refill, and left each server behind a proxy only its `1 / n`. A23 fixes the total,
so there is no room to add, as for [K17](K17-one-client-fills-its-class.md).

**Tests.** `one_sender_of_registrations_leaves_room_for_others` is expected to fail. The case still gets 15 of 400 registrations refused.

**Cost.** None.
