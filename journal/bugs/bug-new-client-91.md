# NEW-CLIENT-91: a lost checkpoint stopped a subscriber whose messages were all kept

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

**Third fix, for positions that hold only the checkpoint.** Those are of level 1, or were taken while no member served the batch. This page said that the batch cannot be fetched afterwards, by two histories. In one, the recovery's base is the batch that the checkpoint followed. In the other it is a lock that a later view abandoned, with as many other messages.
It claimed that the members hold the same in both, which was wrong. In the first they hold that batch's certificate from before the recovery, and an abandoned lock never had one. All that a quorum votes for after a certificate extends the certified batch.

So before it stops, the subscriber fetches the kept log's batch of the last offset that it has read, and `LostPosition` judges it.

| That batch | Verdict |
|---|---|
| It ends at the position's offset, lies lower, and was certified in the position's recovery, in no later view. | Only checkpoints are lost, and reading goes on. |
| The same, but its certificate is a later one. Or that batch has expired. | `UNVERIFIABLE`. |
| The log is shorter, or that batch ends elsewhere, lies as high or was logged after the loss. | `DIVERGED`. |
| No member serves it. | `UNCONFIRMED` after 5 s, and the subscriber goes on asking. |

The look-up for new positions, `LastMessages`, could not simply be used again. It dates an inherited batch by the recovery's base, which an abandoned lock has too.

A position does not say whether its batch had messages, so a true loss at the end of a batch costs that look-up as well, unless the subscriber has read the batch itself.

**Fourth fix.** Once the log was trimmed past the recovery's base, the error was still `DIVERGED`. That was true of the pinned hash, but every message may have been kept, which is this very bug. It is now `UNVERIFIABLE`, and so is a jump from a batch that is only in doubt.
The price is that a saved position after a truly lost message gets that error too once the log is trimmed, since the two look the same. It stops either way. A mark in each position would tell them apart, but no stored position has one, and older libraries could not read it.

**Test.** `LostCheckpointTest`, whose cases with a bare checkpoint are those four rows.
