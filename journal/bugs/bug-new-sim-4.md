# NEW-SIM-4: after lost decisions, a topic that had been created was said not to be

**How it showed.** In about one of 200 seeds of `./tally simulate --losses`. A recovery had lost the governance log, and an app's home still served the lost branch and denied the recovery.
The app's command was logged in the new log. The library then read the lost branch up to that height, found no such topic, and said "was not created, and nothing has changed". Proposals, votes and charters go the same way.

**Cause.** It looked for the command's effect at a height, and any certified log of that length would do.

**Fix.** The acknowledgement shows in which recovery's views the command was certified. The library reads until it holds a certificate of that recovery or a later one (`GovernanceReader.readOwnCommand`).
On a lost branch it never does, so it asks all members, learns what was kept and reads the log again. If that takes too long the call fails with `UNAVAILABLE`, which claims nothing.

**Test.** `CommandAfterLostDecisionsTest`, which got that answer before the fix.

**Cost.** None before the first recovery.

**Second reading.** A made-up anchor still passed the lost branch off as the new log. A test showed that, and it is fixed: [NEW-CLIENT-21](bug-new-client-21.md).
