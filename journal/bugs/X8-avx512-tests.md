# X8: the AVX-512 tests passed silently on a CPU without IFMA

- **Found by:** a review of the tests, by a model.
- **How it showed:** by reading: they returned without running.
- **Cause:** the test harness cannot skip a test at run time.
- **Fix:** the build script detects the host's CPU. Without IFMA the four tests are reported as ignored with the reason, and they fail if they are run there.
- **Test:** the four tests themselves. The branch without IFMA was not run, for lack of such a CPU.
- **Cost:** none.
