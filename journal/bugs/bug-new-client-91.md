# NEW-CLIENT-91: a lost checkpoint stops a subscriber whose messages are all kept

**How it shows.** A tester of the last fixes saw it on real processes, with three subscribers of three. Each had read one message. Recovery 1 lost the next, and recovery 2 brought that back.
Both kept the message that had been read, yet each subscriber stopped with `DIVERGED`. Nothing wrong was delivered.

**Likely cause.** A subscriber's place in the chain moves past checkpoints too, which hold no message. If one is written between the two recoveries, the second loses it. So the chain hash that the subscriber holds is really gone, though no message is.
With scripted members the error comes with that checkpoint and not without it. The runs on real processes were not traced, so it is not confirmed that they had one.

One recovery is enough, if it loses nothing but a trailing checkpoint.

**Fix.** The `Cursor` also remembers its last batch with a message. If the signed bases give up its head and not that batch, it goes back there and subscribes anew.

**Second fix, for starts and saved positions.** One that named a lost checkpoint still ended with `DIVERGED`, because it held no earlier hash. Now a position at a checkpoint also holds the last batch with messages.
`span`, `proveExtension` and a start at a checkpoint fetch that batch, and `LastMessages` checks that it is in the checkpoint's log. The cursor goes back to it, and checks it like any saved position.
It also goes back if the new log contradicts the checkpoint below the base, and judges a jump to a trim point by that batch.

| Option | Why not |
|---|---|
| Keep the checkpoint's parent hash, which its header has | An idle partition has many checkpoints in a row. |
| Hold nothing more, and go on if the recovery's base has the same offset | The base may be a lock that a later view abandoned, with as many other messages. It also fails once the base has expired. |
| Let each checkpoint state the last batch with messages | It needs no fetch, but changes a signed format and every replica's state for a rare case. |

**Cost.** One batch is read for each idle partition, as for any saved position. The gateway needs only offsets, so it asks `spanOfOffsets`.

**What no position can show.** If the last message had expired when the position was taken, the trim point stands in, and a loss that reaches below the trim point gives `DIVERGED`. So does the loss of a checkpoint whose position
the previous release saved, or that was taken while no member served the batch within the request's timeout.

**Why the batch cannot be fetched afterwards.** Take two histories. In one, the recovery's base is the batch that the checkpoint followed. In the other it is a lock that a later view abandoned, with as many other messages, and every disk that held its rival is lost.
The members hold the same in both, and the position has only a hash whose preimage is gone. To go on in the first is to skip messages in silence in the second.
Refusing to hand out such a position would not help those that exist, and would make `span` fail whenever the last message lies in stores that are down.

**Test.** `LostCheckpointTest`.
