# archive-01: an order destroyed an archived event that contained the erased one

- **Found by:** a model's reading, after a tester had noted that the removal from `archived-*` ignores positions.
- **How it showed:** the body of a post was the encoding of another event. An order for the inner event zeroed those bytes in the archived post, whose ID and signature then failed. The file can be its only copy.
- **Cause:** the search decodes an event at every offset, also inside bodies.
- **Fix:** a match stays if it lies within an event that no order names and whose signature is valid. The log keeps that event too. Without the signature, anyone could shield a body with a forged header before it.
- **Test:** `a_signed_event_whose_body_contains_an_erased_event_stays_intact` in `rampart-server`.
- **Cost:** a signature check for each event that encloses a match.
- **Ignoring the position is intended.** A voided branch has the event at another position than the one that the order names, and a write-ahead log or a payload file has none.
  So an order with a wrong position, which changes no entry, still removes the archived body of its ID. A threshold of the policy's keys has signed that ID.
