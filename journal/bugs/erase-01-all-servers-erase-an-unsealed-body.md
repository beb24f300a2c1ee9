# erase-01: sealing stops if every server erases an unsealed body

- **Found by:** the design. It expects an order of the federation to make such a stub final, and orders were not built.
- **Cause:** all members must encode equal bytes, so a stripe needs every body that is not dropped by a certified rule.
- **Fix:** an enacted [order](../orders.md) makes the stub final. Sealing waits until then.
- **Tests:** `withheld_bodies::sealing_continues_after_all_servers_have_erased_a_body`, and `orders::an_order_lets_sealing_continue_…` on real processes.
