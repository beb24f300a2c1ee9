# client-40: a command waits 3 s for one frozen server (open)

- **Found by:** a comparison with release 0.4.0, by a model.
- **Symptom:** beside one frozen server of four, `submit --key` takes 3.2 s instead of 0.8 s.
- **Cause:** a client's first poll waits for all listed servers, because any number of them can be [retired](user-15-receipt-of-retired-founders.md).
- **No fix exists** that keeps that guarantee: [until the fourth server replies](../client-speed.md#the-first-poll-must-wait), three members and three restored founders send the same bytes.
  Two further options fail for that reason. Retired founders can also attest that the fourth server is absent, and a chain that the caller passes can be outdated.
- **Test:** "a first poll ends without a frozen server if 2f + 1 others have replied" is expected to fail.
- **Tried:** a TypeScript client that ends its first poll without the last server passes that test's limit, but reports the receipt of retired founders as `saved` in "one slow member outdates any number of retired founders".
