# import-01: the account import dropped a row or misread an age

- **Found by:** an independent test, by a model.
- **How it showed:** a key of 63 digits above a sorted header was skipped, and `KEY,1,095` gave the age 1 in a table whose other rows omit the last column.
- **Cause:** any row above the header without a valid key was a title, and only rows longer than the header were checked for moved fields.
- **Fix:** a title precedes every account, and has neither a number in the age column nor a part of a key. A row is refused if another of its numbers would be or end the age at any
  field count from the shortest row's to the header's. Two more misreads of the kind are refused: the age `12'5`, and a unit in another script, as in `Age (лет)`.
- **Same kind:** accounts in a second table beside the first, or on a joined line, were ignored as other columns. A row whose other columns hold a key and a number is refused.
  That also refuses a table with a hash column and another numeric one, whose author must delete one of them.
- **Rejected:** requiring the header's field count in every row. It refuses unambiguous typed tables, and still misreads `KEY,1,095` beside `KEY,730,founder`.
- **Second fix:** one row such as `KEY,730,12` had sufficed to read `KEY,1,095` as two fields, although it shows nothing about the ages from 1,000 on. Such a row now also needs an age of four digits without a comma elsewhere in the table, and no leading zero in its second field.
  That refuses a correct table whose ages are all below 1,000, if a number of three digits follows an age below 37. Its author deletes that column or uses semicolons. Refusing every such row would also have refused most exports of a database.
- **Limit:** a table that writes one age as `1730` and another as `1,200`, and omits the last field in exactly that row, is a correct CSV file of other data. The printed range of ages is the remaining check.
- **Other files:** 299 generated variants of two tables, a receipt, a genesis file, a descriptor, a key and `config.toml` gave the expected result or an error with the cause.
- **Test:** `ambiguous_and_invalid_tables_are_rejected_with_the_cause`. Of 60 generated variants of one table, 30 gave the same digest and 30 an error with the cause.
