# Attacking the shares

A reviewer who had not written them attacked [publisher IDs](publisher-ids-that-end.md) and the [shares](shares-that-come-back.md). The rules for removing rows held. What broke was
the accounting around them.

| Finding | How we knew | Remedy |
|---|---|---|
| One proposal stopped every replica. Without admissions, a slice's member was unchecked when its share was looked up. | A slice of member 7 threw on the replica's thread. | The inspector refuses it. |
| An app could depose any leader. A slice's timer ran while a budget or a clock held it back, and the app chose when that ended. | 300 IDs that became valid 10 ms apart. | The timer starts again. |
| A leader slept on a slice for which a checkpoint had since made room. | Two new IDs, 200 ms before a removal. | It has not drained the partition while it holds one back. |
| Overlapping retirements took quadratic time. | 20,000 of them, within one member's share for a year, took 22 s to replay. | Retired stretches are merged. |
| Subscriptions and publisher IDs were bounded only for each connection. An honest service left 1,024 expired IDs behind in five days. | By calculation, 3 MB a connection. The tests show that nothing refused them. | A share for each member and credential. |

A row's key held only 64 bits of its ID's hash, so by calculation an app could find two IDs with one row in about 2^32 hashes, and use them to log a slice twice. We did not run that search.
The key now holds 128 bits, for 8 bytes more in each row.

For the timers we first meant to drop a slice that is held back, as is done for a full share of the disks. That fails when the first look at it comes late.

No random run used the IDs that are now the default. `RenewalStormsTest` does, and 200 seeds passed. Its first version missed a client that ignores the proof of absence,
because a receipt nearly always comes before the expiry. Now one publisher loses its receipts, and 7 of 12 seeds catch that bug.

The test of silent sockets passed with a port that turned newcomers away, since the silent ones time out. It now fails on that.

## Blocks of history cost more than their messages

Each time a node archived its journal, every partition with a new batch got a block, with about 2.5 KB of certificate and index, and 96 bytes for each row. On four real nodes, two empty
messages to each of 2,000 partitions with 128 rows took 17 MB of history and a few more of index. They counted for under 2 MB.

A share must be a function of the chain, and when a node archives is not. So we found no charge that is both sound and fair. These were the options:

| Option | What speaks against it |
|---|---|
| The publisher pays for a whole block, at most once a second | A quiet exchange archives far less often, so small honest messages would count 15 times. Liars could raise that with rows of their own. |
| The publisher pays for its own member's rows | One liar holds the rows, and the other publishes. |
| A member pays for its rows whenever the partition has a batch | Liars could use up an honest member's share. |
| A block's start lists only the rows that changed | The table at the trim point needs a full copy that is still kept. The 2.5 KB would remain. |
| **The store keeps a block open, in its state file, until its batches outweigh its start** | It would bound the cost at twice, for up to 15 KB of heap and state a partition. It changes how acknowledged data is kept, and needs its own crash tests. |

We built [the last](../docs/reference/storage.md#open-blocks). `OpenBlocksTest` sends one empty message to each of 40 partitions with 128 rows, in each of 100 rounds of archiving. History and index took
**36.5 times** the charge before, and **1.41 times** now. That is under 2 because the last block is still open. The state file reached 27.5 KB a partition, rows included, so the 15 KB above
had forgotten the block's own start. Rows had 48 bytes in these runs. The run on real nodes was not repeated.

We first meant to let the block in the journal go on growing across checkpoints. Then a checkpoint would have had to change a block while appends extend it. Instead every checkpoint still ends it,
and joins it to an open block that never changes, outside the lock. Appends do what they did before.

We planted three bugs. The existing crash tests caught an open block that is dropped in an idle round. They missed a wrong start after a trim, and a long open block that loses its first batches, because
their partitions have four rows and their blocks close almost at once. Two new properties with 40 more rows catch all three.

Checkpoints were a second leak. One is 456 bytes, a lone message brings one about, and removing its ID's row can take two more. None was charged. Unlike blocks they are part of the chain, so they now are:
512 bytes to each member whose messages a checkpoint seals, and 1 KiB for an ID's first slice. The founding shares went from two thirds of the disk to half, since a liar can combine the
factor of two with files that expire unevenly: (5 × 1.2 + 2 × 4) / 7 = 2.

Still open: a block holds 256 batches at most, so beyond about 500 rows in a partition the factor is above two. And open blocks stop at 512 MiB in all, because 50,000 partitions
with full budgets would otherwise need a state file of over 4 GB, which the format cannot hold. Beyond that limit the old cost is back.
