# journal-17: one invalid entry stopped a mirror for 10 minutes

- **Found by:** a model's reading of the design of mirrors.
- **Cause:** a mirror excluded an upstream for as long as a member excludes a peer, although it may have no other. An invalid certificate cost a minute.
- **Fix:** both exclusions start at 2 s, and double up to 64 s.
- **The same kind:** a new mirror starts in epoch 0, and could exclude an upstream for a true reply of a later epoch, just before it restarted in that epoch. Such a reply now counts as a refusal. That was seen once, and has no test.
- **Test:** `a_mirror_asks_its_upstream_again_after_exclusions_that_double`.
- **Cost:** a lying upstream wastes a few requests every minute.
