# K20: whoever relays the ceremony's files can get honest members excluded (partly open)

- **Found by:** the project's own caveat; shown by an independent test of the operator's tools, by a model.
- **How it showed:** a relay withheld three of seven dealings, and `retry` gave two faulty participants two of four seats.
- **Cause:** a withheld file and an absent participant look the same.
- **Fix:** more than `f` absent participants must include an honest one, so `retry` refuses to exclude them without `--exclude-all-absent`. **Open:** a relay can still get up to `f` excluded in each attempt. No fix exists while a seat needs its holder's files. In one run participant 3 is faulty and publishes nothing; in another it is honest and the relay drops its files. The others hold identical directories, so `retry` gives the same plan in both. The first run must found a federation, so that plan lacks participant 3, in the second run too. Signatures do not help, since they prove that a file exists and never that none does. Only a second channel to that operator separates the runs, and the manual requires it.
- **Rejected on paper:** keeping the seat of an absent participant. Its share is then unreviewed, so one faulty dealer can leave it without a valid coin share for good, and it counts toward `f`. That needs publicly verifiable shares and an agreed set of dealers, which is another protocol, and was not built. So the proof covers this ceremony, not every possible one. A refusal of every exclusion only moves the same decision to an option.
- **Test:** `retry_refuses_to_exclude_more_absent_participants_than_may_be_faulty`; expected to fail: `a_participant_whose_dealing_a_relay_withholds_keeps_its_seat`.
- **The first case, rerun:** holds.
- **Cost:** a retry after mass absence needs the new option.
