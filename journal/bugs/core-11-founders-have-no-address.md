# core-11, core-13: neither end had the other's address

Fixed. Independent tests by models found both.

**How they showed.** The last founder never returned after a lost disk or an absence (core-11). A joiner that moved was cut off, and a rotation put a member's previous address back into the log (core-13).

**Cause.** Founders announce no address by default, and only founders have `peers`. A server knew announced addresses only from `data/`. Each key has its own announcement, and the next key's had the address of its request.

**Fix.** A server [asks its peers](../finding-the-federation.md) for the addresses that it lacks, and stores all that it has learned in the home and in `data/`. `set-address` also announces with the keys of an open rotation.
A server that reaches nobody names the command that helps.

**Tests.** `member_changes::returns`, `member_changes::keys::a_queued_rotation_keeps_its_keys_and_takes_a_later_address` and `membership::addresses::tests`.

**Cost.** Two messages of protocol 9, which need no activation, and the file `addresses.json`, which 0.4.0 ignores. A joiner's requests slow down to one in 512 s, and founders send none. Without a quorum, each server sends one in 4 s. Each wrong address takes its turn in the dials.
