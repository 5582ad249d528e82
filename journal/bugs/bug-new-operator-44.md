# NEW-OPERATOR-44: a stray file beside the authority key stopped `tally recover sign`

**How it showed.** A tester found it in the fix of [NEW-OPERATOR-42](bug-new-operator-42.md). With a binary `._authority.key.recoveries` in the key's folder, as macOS leaves on some disks, `sign` failed with "Input length = 1".

**Cause.** `sign` read every `*.recoveries` there as UTF-8.

**Fix.** It reads them in an encoding in which any bytes are valid. Its own notes are ASCII.

**Test.** `OnePlanForEachNumberTest#aFileBesideTheNotesThatIsNotTextStopsNothing`.

**Cost.** None.
