# fixtest21-03: `follow` understated what an epoch may void

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** it named the receipts after position 21, although the epoch had voided those from 2 on.
- **Cause and fix:** it knows only its own log's size, and not the plan's. The message no longer names a bound.
- **Test:** none of the wording.
