# NEW-OPERATOR-42: a renamed or replaced authority key signed a second plan for one recovery

**How it showed.** A reader of the code suspected it, and a test with `tally recover sign` confirmed it. A key that had signed one plan signed another for the same number once its file had a new name, as it has after the guide's rotation.
That a number has at most one plan rests on each honest member signing only one.

**Cause.** `sign` looked for its earlier plans only in the file that is named after the key's file.

**Fix.** Each note names the member, and `sign` reads every `*.recoveries` in the key's folder.

**Test.** `OnePlanForEachNumberTest`.

**Cost and limits.** The notes have one more field, and those of the old form are not recognized. `sign` must be able to list the key's folder. A key in another folder needs the files copied there, as the guide now says.
