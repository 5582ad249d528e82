# Serving clients without slowing the replica

## The problem

At peak a node certifies 250,000 one-message batches a second, which leaves its one replica thread 4 us for each. A seventh
of them need an acknowledgement from this node, and some need delivering. Cutting and encoding proofs on that thread
would take a good part of the budget.

## Who routes an announcement

Measured with a throwaway loop around `Serving` on one thread: 6,000 partitions, 15,200 publishers, 1 KiB messages, 250
batches a turn, links that encode and discard. Other builds shared the machine, so repeats differ by a factor of two. Each
cell has two runs, in nanoseconds per certified batch.

| Option | One shard holds | Replica thread | That shard |
|---|---|---|---|
| Every shard gets every announcement (chosen) | no clients | 68, 128 | 24, 37 |
| | an eighth of the node's clients | 53, 132 | 299, 644 |
| | all of them: 2,172 publishers, 286 subscribers | 76, 109 | 1,076, 1,365 |
| The replica thread hashes each publisher ID, and shards filter on the hash | an eighth | 261, 525 | 166, 338 |

The second option halves the shards' work, but puts it on the one thread that cannot be multiplied, so it was taken out
again. The price of the first is that each added shard repeats a hash lookup for every slice. The guess had been that this
lookup is nearly free; with an eighth of the clients it is most of a shard's time. If that shows in a profile, the place to
compute the hash is where the slice is decoded, on a network thread.

## From the disk to the live tail

The stored log trails the announcements by a flush, so on a busy partition a subscriber that reads only from the disk never
reaches the head. Keeping every recent announcement would solve that, but keeps 250 MB a second alive for the collector to
copy, mostly for nobody. Instead a shard keeps a partition's announcements only while one of its subscribers is behind, up
to 64 MiB per node. A subscription is just a height, and each delivery starts right above it wherever the bytes come from,
so switching cannot cause a gap or a repeat. A client that stops reading holds no data of its own. This was decided by
argument, not by measurement.

## What the protocol leaves out

- **A delivery names no subscription**, so one encoding serves all subscribers. A seek is marked in the stream instead.
- **No "duplicate" answer, and no expected number in a gap.** Both would be one member's word. The node sends the logged
  slice with its proof, and the client works out the rest.
- **The governance log is cached as encoded ranges**, because every client replays it. A range that ended at an earlier
  head is read again, not continued: otherwise clients would get one piece, and one certificate to check, for each time the
  log grew. In the test, 20 clients replay 400 topics with two disk reads.

## `tally publish` and publisher IDs

Two processes with one publisher ID fence each other, and people will run two `tally publish` with one profile. Lock files
that hand out small instance numbers would keep the nodes' sequence tables small, but fail once the profile is copied to a
second machine. So each run takes a random instance. The cost is one sequence entry per run and partition, which nodes may
never forget. Scripts that run very often should pass `--instance`.

## Returning subscribers

Catch-up could hurt live traffic in three ways, and each has its own answer.

- **Queueing.** A resend's answer or a short read must not wait behind hundreds of large ones. Reads more than 32 batches
  from the head have their own queue and threads, where connections take turns one range at a time.
- **Processors and disk.** While a node certifies more than 500 batches a second, catch-up gets 32 MiB a second plus twice
  the live byte rate (`BacklogThrottle`). A fixed rate was rejected on paper: four copies of the peak's 250 MB/s, spread over
  seven nodes, grow by 143 MB/s at each, so a gentle fixed rate never reaches the head. The formula has the same flaw if
  subscribers who are all behind together want more than twice the node's live rate, plus the base; the base is a setting.
  [the-cost-of-a-delivery.md](the-cost-of-a-delivery.md) compares it with no pace and a slower one.
- **Memory.** Nothing is read for a client whose link is full. Stored ranges are passed on as bytes, undecoded.

Two mistakes were found by others' tests and review. The first bound on unread bytes counted only what was sent to a link
that was *already* full, so thousands of connections could each park one 16 MiB range uncounted; now the frame that fills a
link counts too, against one budget per node. And an answer read from the disk while the node was cut off could go out after
it had announced a better standing, which breaks P7; now a change of standing starts such a query again.
