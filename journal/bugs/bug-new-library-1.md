# NEW-LIBRARY-1: `Register.replace` could overwrite a value that `latest` had not shown

**How it showed.** It was found by reading. `Register.latest()` took the number of writes from one quorum read and the value from a second.
If the first saw a write and the second did not, it gave that count with no value, as for an expired register, and `replace` then succeeded.

**Cause.** The two parts of a version rested on different proofs.

**Fix.** `LogQueries.lastWriteOf` takes both from one proof: the last slice, or the checkpoint which shows that it is trimmed. A version may still
be an earlier one, but then `replace` fails.

**Test.** `LastWriteTest` checks the new query, with a write that is shown and then hidden. The gateway's claim, which uses `latest`, is covered by `SecondGatewayTest`.

**Cost.** None.

**Second reading.** The one proof could be of a lost write, and the value then another app's message: [NEW-CLIENT-5](bug-new-client-5.md).
`LastWriteTest` does not run `Register`, where the fault was. `RegisterVersionTest` now does, and fails if the count is taken from the first read.
