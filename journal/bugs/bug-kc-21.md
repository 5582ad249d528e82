# KC-21: a restarted app waited while its older process never paused

**Found by** a model that read the documents for known bugs.

**How it showed.** The successor had no acknowledgement for as long as the older process published to that partition without a pause.

**Cause.** A slice must name the next number, and the older process has used it by the time that the successor's arrives.

**Fix.** `LaterSessions` counts how often a later session's slice finds its number used by the session that it meant to follow. At the second time, the home refuses that ID's earlier sessions in that partition as `BUSY`, for 10 s. It shows the next three such slices to the other members, which count for themselves and do the same, since the older process can move. No format or vote changes.

**What else was considered.** The successor could aim at a number further ahead, but it would hit the start of a slice only by chance. To act on the first loss would let every failed compare-and-set hold up a register's owner. To have leaders refuse would get them blamed.

**Cost.** If the successor dies in its turn, the older process has lost 10 s. An ID gets one turn in two minutes, so that a liar gains little by showing old slices again. A lying home can still pass the older process's slices on.

**Tests.** `RestartedPublisherTest`. It replaces a marked test that ran against scripted members, where no change of the nodes could show.
