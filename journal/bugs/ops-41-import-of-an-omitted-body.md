# ops-41: no import could restore a segment that was sealed with a stub

- **Found by:** an independent test of the operator's tools, by a model. 0.4.0 seals no such segment.
- **How it showed:** all members had erased a body, and [sealed its stub](../omitted-bodies.md). After the loss of the shards, an import from a complete export failed with "the source withholds the body", for the whole segment.
- **Cause:** the import refused every stub that no order or verdict explains, before it compared the fragment root. A source with the body failed at that root.
- **Fix:** the root decides. The import tries the source's form, and then the one without the bodies in the home's `erased.json`. A stripe that still differs no longer discards the others.
- **Test:** `imports::an_import_restores_a_stripe_that_was_sealed_with_a_stub_*` in `sealing`.
- **Cost:** none.
