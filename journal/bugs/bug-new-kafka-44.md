# NEW-KAFKA-44: a retry was logged twice if a recovery had lost a whole takeover, and the earlier gateway came back

It was what was left of [NEW-KAFKA-24](bug-new-kafka-24.md). A developer of the gateway found it while attacking that fix, on real processes.

**How it showed.** A gateway is frozen or cut off, and a second takes over. That one logs a batch, whose acknowledgement is lost, and dies. A recovery keeps the batch, and loses the takeover with all that followed it.
The first gateway came back, found its own claim, and logged the producer's retry again.

**Cause.** The first gateway took itself for one that has lived through the recovery and knows every run. To it, this looks like any other outage.

**Fix.** A gateway that lives through a recovery now assumes that it may have been replaced meanwhile. For 15 minutes from the end of its last time without a look at its claim, it doubts the producers that have their IDs from before then.
The doubt is narrower than that of a gateway which takes over, and spares a producer whose run is still open. Being busy is not enough for that: see [NEW-KAFKA-70](bug-new-kafka-70.md).

- A lost successor went on under the runs that were open. It could end one only after the ID had expired, or after it had logged a slice there, which fences the first gateway. So only a batch that begins a run under another ID is in doubt.
  Such a run is stored first, and that write shows the recovery before anything is sent. The claim is not written for any other reason.
- Once the gateway has logged a new batch of the producer in that partition, nothing of that epoch is in doubt.
- Otherwise batches fail as in [NEW-KAFKA-46](bug-new-kafka-46.md), and one more, since a frozen gateway first finds an old request in its socket.
- The claim passes the doubt on. A later gateway is not fenced, so it also doubts an inherited run that is past half its life, or under which nothing is logged.
- The successor's [marks](bug-new-kafka-20.md) are lost or overwritten too. So kafkajs's records that could have moved are in doubt if the marks' group has had a recovery during such a lapse, or if another process has written them. The marks now name their writer.
- A producer ID that is given out without the claim could reach another gateway, so it is in doubt too, also at a gateway that then takes over. A request for an ID therefore waits up to 5 s for the claim.

To search the partition for a successor's slices would spare more producers. It needs the right to read, and misses a slice that a liar still holds.

**Tests.** In `LostRunsTest`: `norDoesAGatewayLogARetryIfItsSuccessorsTakeoverIsLostToo`, `norDoesTheGatewayAfterThatOne` and `norIsThatRetryTakenInAnotherPartition`, each of which was seen to log the retry again with the doubt after a lapse switched off, and `aProducerGoesOnUnharmedIfItsGatewayLivesThroughAShortRecovery`.
Two tests in `GatewayAfterALossTest` made up the ID of a producer that begins after the recovery. They now ask the gateway for it, as clients do.

**Cost.** It breaks the promise that running producers go on unaided, which is open as [NEW-KAFKA-70](bug-new-kafka-70.md). After any recovery of the claim's group, even one that lost nothing, a running producer that needs a new run first has six epochs' batches fail in that partition, and a kafkajs producer has [all of them fail](bug-new-kafka-50.md).
It needs one if it is new to the partition, if its ID has passed to another producer, or if the ID is too old, as it is after every outage of 15 minutes. Without a quorum a producer gets its ID 5 s later. The claim has one more note.
Its format has no version, so a gateway cannot read a claim from before this change, and serves that app's groups and idempotent producers only once the claim has expired. An exchange that is upgraded in place must give such apps new credentials.

**What followed.** [NEW-KAFKA-51](bug-new-kafka-51.md), [NEW-KAFKA-52](bug-new-kafka-52.md) and [NEW-KAFKA-53](bug-new-kafka-53.md) complete this fix.
