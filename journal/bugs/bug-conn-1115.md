# CONN-1115: after a recovery that loses nothing, running Python consumers skip records

**Who found it.** A model that tested the fixes of groups and had not written them. The fix of CONN-702 brought it in.

**The promises.** K6 and K32 say that a consumer gets records with none missing, and is never given an offset by which it would skip any unawares.

**How it showed.** The registers were in group 0, and a topic in group 1. Members with `latest` and no commit read it. The nodes of group 1 were killed, and recovered from their own disks. kafka-python then skipped 73 records, and aiokafka 72. librdkafka and Java's client skipped none, and nor did any group that had committed.

**The control.** The nodes are only restarted.

**The cause, by reading.** `RecoveryWatch` ends the generation. At `ILLEGAL_GENERATION` both clients drop their member IDs and join anew. The old ID times out at a gateway that is well, which ends the group's run and clears the note of its start. The consumer then begins at the new end.

**Fix.** The timeout of a consumer whose generation the gateway has ended clears no note, as after a lapse of the gateway.

**Test.** `ConsumerGroupTest#aConsumerThatTheGatewayHasDismissedDoesNotEndItsGroupsRun`.

**Cost.** None.
