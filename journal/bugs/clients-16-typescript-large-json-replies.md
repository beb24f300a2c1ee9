# clients/16: large JSON replies blocked the event loop

**Found by** an independent test of the clients, by a model. 8 MB of nested arrays took seconds and 1 GB.

**Cause.** All replies had the size limit of a binary page.

**Fix.** JSON replies and error bodies have a limit of 64 KiB, and a page's limit follows from its entry count.

**Tests.** In `faults.test.ts`: "replies are not decompressed or redirected, and JSON has a small limit".

**Rerun.** 74 MB in both of two runs on an overloaded machine. The longest pause was 675 ms in the first, above the case's 500 ms, and 274 ms in the second.

**Cost.** Not measured. No format or protocol change.
