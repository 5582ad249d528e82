# Slowing down, and not refusing

## The problem

librdkafka is not idempotent by default, and keeps any number of requests on their way. So whatever the gateway sends is logged, and whatever it refuses is overtaken. Two scripts showed that on four real nodes.

| Script | Before | After |
|---|---|---|
| One record is sent while the quorum is lost for 100 s | logged 4 times | logged once |
| 3,000 records of 100 KB with lz4, while the nodes rest for 3 s | 432 and 423 out of place | all in order |

## Memory and the allowance for unpacking

A connection now stops reading until its request's batches have memory and allowance (`BatchIntake`). A batch that must wait is let go of and unpacked again, since its size is known only once it is unpacked, and to keep it would be unbounded.
Waiting helps only while other batches hold memory. If none does, one batch may go beyond the user's share, or the requests that wait could hold all of it for ever.

That was not enough for many producers. With 200 connections that sent 700 KB each to a heap of 512 MiB, the unfinished requests alone went beyond the share, and connections were closed.
The first try let a connection wait for a turn to read only once memory was short. It failed the same test, because by then every connection was halfway. Now each produce request that does not arrive in one piece reserves its rest first (`ReadingTurn`).
A reservation lapses after a second, so a silent sender cannot keep it.

## No quorum

A slice that has been sent cannot be withdrawn. So to log the record once, even its first try must not be sent, and the gateway must know of the outage beforehand. `QuorumCheck` trusts a group for 3 s after an acknowledgement, and otherwise asks.

| The question | Why not, or why |
|---|---|
| A partition's span | An app may be allowed to publish and not to read. |
| A publisher's next number | It names a partition, and one where the app has just lost its right would stop all of its group's. |
| The claim's own question | It speaks for one group only. |
| The nodes' status | It waits for all members, so one that is frozen would cost 2 s each time. It also runs on the replica's thread. |
| The nodes' time, counting those that call themselves current | Chosen. It costs a node nothing, and names no partition. |

Batches wait 5 s for the answer before they are refused, so a short stall refuses none. A producer that sends less often than every 3 s pays one round trip, and its gateway connects to all members of that group.
A batch with `acks=0` skips the check and has no deadline. Nobody sends it again, so to refuse it would lose it.

## Order after a refusal

| Option | Why not, or why |
|---|---|
| Refuse a partition's batches until the refused one comes again | The client may have given it up, so the rule needs a guess to end. |
| Close the connection at each refusal | A producer that also writes to a healthy group would reconnect all through the outage. |
| Refuse while the outage lasts, and end the connection at the first batch that could be taken | Chosen. It costs one connection for each outage, and the client sends all again in order. |

The gateway answers what it has taken and closes only its own side. A full close would reset the socket, and the client could lose acknowledgements.

librdkafka on its defaults sent 3,000 records in 30 s, while the quorum was lost for 17 s. All were logged once and in order. That was one run.

`OutOfOrderBehindATimeoutTest` used to fill the memory with plain batches that had timed out. Those are now dropped, so it fills it with an idempotent producer's retries.

## What is left

A batch that is sent in the 3 s after a quorum is lost can be logged twice, as with Kafka. That is at most about 4 MiB in a partition, since the rest waits in `PlainProducers`, where a timeout drops it.
