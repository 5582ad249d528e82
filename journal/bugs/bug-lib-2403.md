# LIB-2403: `tally subscribe --group` printed messages twice after a clean stop

**Found by** a model that had not written the code, on real processes.

**How it showed.** Three stops by SIGTERM on a busy topic doubled 48 of 3,542 messages.

**Cause.** The shutdown hook saved while the main thread went on printing.

**Fix.** The hook first ends the printing, through `Printing`, and saves after that. `--share` does the same. The main thread then stays where it is, or it could save the end of a later gap over messages that it has not printed.

A save that failed was also thrown a second time as the command closed. Java cannot add an exception to itself, so the command said "This is a bug" in place of the reason. It was seen once. The failure is now thrown once, which has no test.

**Test.** `GroupGoesOnTest#aGroupThatIsStoppedOnABusyTopicPrintsNothingTwice`.

**Cost.** If nobody reads its pipe, a group's reader takes five seconds longer to stop, and its next run repeats what was half written.
