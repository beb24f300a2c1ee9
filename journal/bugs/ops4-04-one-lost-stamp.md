# ops4-04: the README understated the trigger of core2-03

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** one of four servers was down, the others restarted, and one of their homes had lost `stamp.json`. No server was `current` after 30 s. The README said that this takes more than `f` homes.
- **Cause:** the cost of [fixtest7-02](fixtest7-02-snapshot-and-suspected-copy.md) was missing from the row.
- **Fix:** the row states it. The wait itself is open as [core2-03](core2-03-moved-servers-wait.md), which has the test.
