# OUT-8: a file of users that an editor had saved locked users out

**Who found it.** A model that tried other projects' bug reports on the gateway and had not written it.

**How it showed.** A byte order mark locked out the first user, a trailing space that line's user, and one Latin-1 letter in a note everybody.

**Cause.** It is that of [OUT-2](bug-out-2.md). Besides, the file was decoded strictly and as a whole.

**Fix.** Each line is decoded and trimmed by itself. A change writes the other lines back as the bytes that they were, so a note in another encoding is not spoiled. A login lasts as long as its parsed entry, so saving the file in another form disconnects nobody.

**Tests.** `UsersTest#aFileThatAnEditorHasSavedMeansTheSame` and `#aNoteInAnotherEncodingLocksNobodyOutAndIsKept`.
