# KN-2: with clocks seconds apart, deleted topics were never trimmed and key changes never completed

This is also REC-4.

**How it showed.** With two members down and one clock 4 s off, deleting a topic made no room on full disks. Once any topic had been deleted, no change of keys completed. P8 allows clocks 30 s apart.

**Cause.** A voter held a checkpoint's time to within the retention's slack of its own clock, either way. That slack is 2 s for a deleted topic, and under 30 s for any retention under 16 minutes.

**Fix.** A voter now allows 30 s either way, unless the error would cut a retention short: a mark that is dated early, or a trim that comes early. A deleted topic has nothing to cut short.
In a busy partition each checkpoint both marks and trims, and no time suits both the fastest clock and the slowest. So one whose records have waited 20 s too long for it is *late*: it marks later and trims earlier by
the whole tolerance. That follows from the chain alone, so no format changes. We did not widen the slack itself, which would give a lying leader two minutes in which to make no checkpoint.

Slices that wait behind a checkpoint which a clock may refuse no longer count towards accusing its leader. They are left to the partition's timer.

**Tests.** `ClocksSecondsApartTest`, with new cases for a busy topic and for accusations, and `RekeyOfADeletedTopicTest`. The simulator's new option `--clocks-apart` leaves clocks up to 28 s apart when a storm ends, and `SeedsTest` runs some seeds with it.
It gives expired data the 110 s more that [the protocol](../../docs/reference/protocol.md#retention) allows.

**Cost.** The rule for trimming has changed, so all nodes must run the same version. With a retention under 16 minutes, a late checkpoint keeps data for up to a minute longer, also if an outage and no clock made it late, and a lying leader can date a trim 30 s early and so delay it.
While clocks are further apart than the slack, such a partition still changes leader for each checkpoint that is refused.

**Not settled.** Of 217 seeds with `--clocks-apart`, two still had an honest leader accused (3069 and 3112, with `--amnesia --groups 2`; they replay differently since). Both had drawn the simulator's tiny limit on uncertified batches,
which a refused checkpoint can fill, so that the leader proposes nothing elsewhere. That is the likely cause, and the real limit is thousands of times larger, but we did not confirm it.

**Second reading.** We compared the simulator with its state before the fix. Without `--clocks-apart`, no invariant or deadline is looser. With it, only expiry gets longer, by the 110 s of the protocol. We read `keepsAllThatIsOwed` and found no early trim.
A seed that accused an honest leader, with the same tiny limit, led to [NEW-PROGRESS-5](bug-new-progress-5.md). We could not check that the two seeds above had that cause.
