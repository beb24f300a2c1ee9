# erase-01: sealing stops if every server erases an unsealed body (open)

- **Found by:** the design. It expects an order of the federation to make such a stub final, and orders are not built.
- **Cause:** all members must encode equal bytes, so a stripe needs every body that is not dropped by a certified rule.
- **Fix:** enacted orders in `BodyPolicy::drops_body`; see [stubs](../stubs.md#orders).
- **Expected failure:** `withheld_bodies::sealing_continues_after_all_servers_have_erased_a_body`, which also requires that commits continue and the cause is named.
