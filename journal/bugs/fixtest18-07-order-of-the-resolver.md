# fixtest18-07: a dial ignored the resolver's first address

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** 13 s instead of 1 s to a link, beside three lower addresses that drop packets.
- **Cause:** the fix of daemon6-01 sorted the addresses.
- **Fix:** a dial takes the first untried address in the resolver's order, and otherwise the least recently tried one.
- **Test:** `attempts_start_at_the_first_address_of_the_resolver`, which fails with the sorted rotation restored in `order_addresses`.
- **Rerun:** 1.0 s, and 5.0 s for daemon6-01. **Cost:** none.
