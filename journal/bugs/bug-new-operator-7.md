# NEW-OPERATOR-7: an app that may not read a topic was told that too few members had answered

**How it showed.** `tally receipt`, in a topic that the app may not read, said "Too few members answered ... Check their status", with every member well. So did `span`, `receiptAt` and `offsetAt`.

**Cause.** `LogQueries` counted a refusal as no answer.

**Fix.** If more than f members refuse, or the only one that the client may use, the error says so. Its kind stays `UNAVAILABLE`. `FORBIDDEN` is final and takes the governance log's proof, and the gateway would pass it on
to a producer whose batch is logged but cannot be read back.

**Test.** `RefusedReadTest`, with scripted members. The command was not run again.

**Cost.** None.

**Second reading.** By reading only: a member counts once in a round, two liars cannot bring the new words about, and only the text of an error that was already thrown has changed. No fault was found.

**Third reading.** By reading only: the error's kind is as before, and two liars are too few to change its text. Nothing was found.
