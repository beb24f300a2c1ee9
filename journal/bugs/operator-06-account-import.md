# operator/06: the account import dropped an account or took a wrong age

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** an unclosed quote before the key swallowed that row, and `KEY,1,200,` gave the age 1.
- **Cause:** only the later lines of a multi-line field were searched for keys, and empty surplus fields were accepted although the others had shifted.
- **Fix:** a field with a line break and a key is refused. So is a row with `k` surplus fields if one of the `k` fields after the age could be the age.
- **Test:** `ambiguous_and_invalid_tables_are_rejected_with_the_cause`.
- **The first case, rerun:** holds.
- **Cost:** a table whose rows have a trailing delimiter that the header lacks, and a number in the column after the age, is refused as ambiguous.
