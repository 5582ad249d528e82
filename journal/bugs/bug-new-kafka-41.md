# NEW-KAFKA-41: three faults in the fix of NEW-KAFKA-24

A second developer of the gateway found them by reading [that fix](bug-new-kafka-24.md).

**A gateway stopped after a recovery that had lost nothing of its own.** It wrote its claim after every outage, also the one in which backups are taken. The return to those lost that write.
Now it does not write without need. `GatewayAfterALossTest#ifItsClaimIsKeptItGoesOnFromWhatTheLogHolds` failed without the fix, on real processes.

**Two producers could get one ID.** The process's tag left 42 random bits. At the limit of 100,000 producers, two would be equal about once in a thousand times, and one's batches would be compared with the other's.
Now those bits count on from a random start. `ProducerIdsTest` draws 12 million.

**The claim could say too early that no run is lost.** A gateway that restates over 4,000 producers' runs takes three writes or more, and the note went with the second. Had it died then, its successor would have had no doubt.
Now the note waits for the entries. `HandoverLogTest#aNoteThatIsLeftIsNotWrittenBeforeTheEntries` fails without that.

**Cost.** A gateway that runs through a recovery counts as having seen it only once it has written its claim. It does so within 15 minutes while any idempotent producer sends. If it is replaced before, its producers must be restarted.
