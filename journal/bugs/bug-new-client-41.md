# NEW-CLIENT-41: a governance command that was logged failed with `CLOSED`

**How it showed.** A tester of the clients saw it by reading, and a test confirmed it. The client was closed after `createTopic`'s command had been acknowledged, and before it had read the result. `CLOSED` says that nothing was published.

**Cause.** The reading's error was passed on as the call's.

**Fix.** It is `OUTCOME_UNKNOWN` there, and gives the command's height. Proposals, votes, enactments and new groups share that code.

**Test.** `RacesWithCreationTest#aClientThatClosesAfterItsCommandWasLoggedDoesNotSayThatNothingWasPublished`, which failed before the fix.

**Cost.** None.
