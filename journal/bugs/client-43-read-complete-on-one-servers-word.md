# client-43: a TypeScript read was complete on one server's word

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** a liar replayed an old page as `current`, and `fetchEntries` returned none of 20 new entries in 90 calls.
- **Cause:** a read ends at the known position. To save a pairing check for each receipt, the poll beside it discarded the positions that it had received.
- **Fix:** the poll keeps those certificates, and a read verifies the longest before it fixes its end. Rust already records them.
- **Test:** "a read is not complete before the position of its poll".
- **Cost:** one pairing check for a read whose poll is ahead of its page, and one for each forged certificate.
