# CI-1801: a publisher kept a growth that a recovery had lost

**Found by** the full check, when a change of timing gave the pinned seed of `FencedResendTest` another course.

**How it showed.** A message to a topic that existed failed with "A recovery has lost the creation of this topic". It was not published, and nothing was lost or doubled.

**Cause.** A liar had shown a new client the governance log of a lost branch, in which the topic had grown. The client then learned of the recovery and read the true log, but kept the longer layout, since a log that lags must take no partition away.
It dropped a growth only once the log itself showed the loss, and that log had not yet gone on after the recovery. When the topic grew again, the client sent the message to the lost partition's ID.

**Fix.** `TopicDirectory` also drops a growth whose proof the proven recovery has given up.

**Test.** That seed, for as long as its course stays the same. There is no story for it.
