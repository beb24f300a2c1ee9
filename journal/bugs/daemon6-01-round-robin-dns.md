# daemon6-01: with round-robin DNS, every dial picked the same dead address

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** no link for 384 s to a name with one dead and one live address.
- **Cause:** the fix of scale/02 rotates the addresses by one for each lookup. So does such a resolver, and the two cancelled.
- **Fix:** the addresses are sorted before the rotation. The resolver's preferred family stays first.
- **Test:** `attempts_use_each_address_of_a_resolver_that_rotates_them`.
- **Rerun:** `current` after 5.0 s.
- **Cost:** the resolver's order within one family is ignored.

The fix was corrected in fixtest18-07.
