# clients/10: `rampart verify` accepted malformed receipts

**Found by** an independent test of the clients, by a model. TypeScript rejected the same files.

**Cause.** Serde also accepts an array for a struct, a map for a unit variant and `null` for an absent field.

**Fix.** `Receipt::from_json` requires the input to equal the parsed receipt's own JSON, apart from the case of strings. `verify` uses it for a whole reply too. `verifyReceipt` takes a parsed value, so it cannot see `1.0` or a repeated key.

**Tests.** `a_receipt_field_of_another_json_type_is_malformed`.

**Rerun.** Holds: no wrong verdict.

**Cost.** Not measured. No format or protocol change.
