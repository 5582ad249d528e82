# KC-21: a restarted app waited while its older process never paused

**Found by** a model that read the documents for known bugs.

**How it showed.** The successor had no acknowledgement for as long as the older process published to that partition without a pause.

**Cause.** A slice must name the next number, and the older process has used it by the time that the successor's arrives.

**Fix.** `LaterSessions` counts how often a later session's slice finds its number used by the session that it meant to follow. At the second time, the home refuses that ID's earlier sessions in that partition as `BUSY`, for 10 s. It shows the next three such slices to the other members, which count for themselves and do the same, since the older process can move. No format or vote changes.

**What else was considered.** The successor could aim at a number further ahead, but it would hit the start of a slice only by chance. To act on the first loss would let every failed compare-and-set hold up a register's owner. To have leaders refuse would get them blamed.

**Cost.** If the successor dies in its turn, the older process has lost 10 s. An ID gets one turn in two minutes, so that a liar gains little by showing old slices again. A lying home can still pass the older process's slices on.

**An attempt at that, which failed.** Every member that knew of the turn refused the older process's slices, also those from peers. The test with a lying home then passed.
But a liar that showed the successor's slices only to the leader got it deposed within 5 s, since the others waited for what it refused. It could do that with an app of its own, in any partition to which it may publish.
A leader can give way only if all know of the turn, which takes a new kind of entry in the log.

**Tests.** `RestartedPublisherTest`. It replaces a marked test that ran against scripted members, where no change of the nodes could show.
`#norDoesOneWhoseHomeIgnoresTheSuccessorsTurn` is marked, and `#aTurnThatIsShownOnlyToTheLeaderDoesNotDeposeIt` fails under that attempt.
