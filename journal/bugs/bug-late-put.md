# A put that had been given up could undo a later one

**Found by** a model that read the code and had not written it.

**How it showed.** `GuardedObjects` leaves a call running once its deadline has passed. So older `decisions` or an older `resume` could land after newer ones.

**Fix.** Puts and deletes of one key take turns for as long as their threads run, in the whole process. One whose caller has given up before its turn never begins.

That cannot order a request that has failed here and still lies in a proxy. Conditional puts could, but not every store has them. So once a put of the decisions has failed and they have changed since, `DecisionKeeper` reads them back every second until the node restarts, and no longer once an hour.
An older resume point is still a true one, and only makes a rebuild fetch more.

**Tests.** `LateChangeTest` and `ColdFolderTest#decisionsThatReachTheStoreLongAfterTheirPutHasFailedAreWrittenOverAtOnce`.
