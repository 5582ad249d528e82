# NEW-SIM-13: after a loss, a dead process's slice could be logged behind its successor's messages

**How it showed.** The simulator found it: on 3e3eefa7, seed 10300140 with `--groups 2 --politics --losses --links` broke `P2_PUBLISHER_ORDER`.
A named ID's message 0 was acknowledged, and message 1 was on its way when a recovery lost message 0. The app was restarted with an earlier clock, and its new message became number 0. Then the old number 1 was logged after it.
That breaks P2, and the dead process fences the live one. A liar can keep such a slice for as long as the ID lives.

**Cause.** The log took any slice with the next number and a session that is not below the last. A process signs number n only once it has proof of the numbers before, or has them out in a session that is in the log.
So a successor always met that session, and went above it. A recovery can lose that session, and then only the two clocks decided which was higher.

**Fix.** A slice's header names the session of the slice before it, and the log takes it only after that one (`SequenceState.isFollowedBy`). A first slice names none. Nor does one whose number the app has chosen before the client knew the log, since its order is then the app's.
A flag for "opens a session" would not have been enough: the first slice of a second lost session could still have followed.

Of two slices for one number, the higher session's may now be the useless one. So a node prefers the one that follows a session which it knows to be the last (`Requests.isInLine`).
Where it could not tell them apart, the leader may have kept the wrong one, so that slice is left to its partition's timer and accuses nobody.

**What remains,** by reading. A numbered slice that names no session can still be logged after a loss when its number comes. That is the order which the app chose. If its process had the later clock, the successor gets `FENCED` and must start again, which the simulator has always allowed. `Register.replace` is not affected, since it learns the log before it signs.

**Tests.** `SliceOfALostSessionTest`, with a slice that continues a lost session and one that opens another. `PreviousSessionTest` has the rule, and both ways to abuse it. The simulator now also holds each logged slice against the session that it names.

**Cost.** The format of slices has changed, and with it receipts, exports, the vectors, both other verifiers and the data folder. A slice is 8 bytes longer on the wire, and as a rule one byte in the journal.
