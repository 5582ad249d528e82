# PROOF-302, SPEC-302: a message's text became a formula in the CSV

**Found by** two models that had not written the code, on real processes and in LibreOffice.

**How it showed.** With semicolons as the separator, `Invoice 4712;=6*8;Thank you` and a text with `=6*7` on its second line ran as formulas. With commas, `Mon 1/2/2027` became a date, and in German so did `Mai 5`.

**Cause.** `MessageFile.cell` guessed from a list of English words which texts need an apostrophe, and trusted quotes for the rest. A spreadsheet that expects another separator does not see those quotes at the start of a cell.

**Fix.** All text gets the apostrophe, and no cell holds a character at which some locale ends a cell or a row. Those are shown as JSON's escapes. A key or value that has one is also given in its Base64 column, and the headers stay JSON with the same meaning.

**Options.**

| Option | Why not |
|---|---|
| An apostrophe after each separator | A publisher could still make its text look like further rows. |
| Base64 alone for such texts | The auditor could not read a payment of several lines. |
| Escapes alone, with doubled backslashes | A script for the earlier table would silently misread every value with a backslash. |
| A format with typed cells | It is a new feature, and leaves the CSV as it was. |

**Test.** `MessageFileTest`. The two scripts that showed the bug use LibreOffice, with commas and semicolons, in English and German. Excel was not tried.

**Cost.** Every text shows an apostrophe, and one with such a character takes about 2.3 times its room.
