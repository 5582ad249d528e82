# KC-11: a restarted client believed retired keys again

**Found by** a model that read the documents for known bugs.

**How it showed.** A client that had followed a change of keys was back in its roster file's epoch after a restart, where enough leaked keys certify anything.

**Cause.** The library never stored what it learnt.

**Fix.** `RosterMemory` writes the proofs beside the profile before the client acts on them, as a node does in its folder, and checks them against the roster at the next start.

Where it cannot write there, it uses the user's folder for state. A command that runs with `--authority` stores them beside that key.

**What else was considered.** Rewriting `roster.json`. Nodes and offline verifiers may share that file, and it is often read-only.

**Tests.** `RememberedRosterTest`.

**Cost.** One synced write on the client's thread for each change. An app with no lasting disk at all is a new client at each start, and gets a warning if it can write nowhere. After a lost change of the roster, the file must be deleted.

**What no client can tell.** An app that stores nothing starts each time with the same bytes. Thieves who hold a quorum of its roster's keys, and cut it off from the honest members, can send it exactly what the true exchange sent before the change. Whatever it accepted at its first start it must accept again.
Storing the roster in the exchange does not help, since the thieves answer that question too. An expiry date on rosters would only shorten the window, and would stop every app of an exchange whose keys never change.
`ClientOneChangeBehindTest#anAppThatCanStoreNothingStillKnowsOfTheLastChangeAfterARestart` is marked.

**How it left the list.** [A second check](../outside-the-promises.md) found that it takes more than f faults. It is now in [the threat model](../../docs/threat-model.md#cases-that-take-more-than-f-faults). `ClientOneChangeBehindTest#aRestartedAppThatCanStoreNothingMarksAForgeryAndTakesNoneOnceItsRosterIsUpdated` has taken the marked test's place.
