# Flat batches

**Problem.** A message was 29 objects. At 50,000 a second a node spent 48 us on each, of which 16 were in the formats' own code, and about 4 of those in reading fields:
the replica, the journal and the serving threads each went from a batch to its header, its head, a digest, a list, a slice, its header and its publisher, which another core had made.

**Decision.** A slice is one array with its bytes as they came, and one object with every number that is asked of it, its digest and its publisher's row key. A batch is one object.
`header()`, `head()` and `hash()` make a record from those fields at each call, and hot code uses the getters instead. No byte of any format changed.

## One array for each slice, not for each proposal

The plan was to keep a proposal in one array, with views into it. But a frame arrives in a buffer that is used again, so its bytes must be copied once either way. Copying a whole frame takes 0.10 us a message,
and copying each slice 0.09. A shared array would thus save nothing, and would need every holder of a batch to copy it out in time, or a liar could pin megabytes with one small batch. It was not built.

A publisher did not become a small number either. Numbers must be given back, by all threads together, while a liar makes up IDs. The thread that reads a slice copies the five words of the row key into it, which spares the replica the same misses.

## What each change gains

These are from `tools/format-bench`, for records of 1 KB, with old and new side by side on a busy machine. The pairs of three runs are shown, since the noise is as large as the gains.

| For a message | Before | After |
|---|---|---|
| Reading a proposal | 1.67, 2.04, 1.82 us | 1.62, 2.08, 2.26 us |
| Reading and inspecting it | 2.05, 2.47, 2.37 us | 1.78, 2.10, 2.75 us |
| Writing it | 0.50, 0.64, 0.56 us | 0.44, 0.58, 0.60 us |
| Garbage of reading and inspecting | 2,541 bytes | 2,415 bytes |
| Objects that stay, for a batch of one message, without its tags | 14 | 4 |

**Reading got no faster,** and inspecting only by its [cheaper tag](cheaper-tags.md). Two thirds of reading is SHA-256, a tenth is finding the publisher, and the rest is spread thin.
Making objects on one thread costs little. The gain is for those who read them later, and came with the replica's own rewrite, so it has no figure by itself. Before its call sites used the getters,
`tools/replica-bench` was no better and perhaps worse: 10.7 to 11.2 us against 9.1 to 10.4, in one run.

Proofs that share one `Votes` object now share one check of it. Climbing a bundle's tree only until two paths meet was left out: at the peak a client gets under three leaves of a bundle.

## SHA-256

| Nanoseconds for an input of | 55 bytes | 65 | 290 | 1,025 |
|---|---|---|---|---|
| The JDK | 79 | 101 | 215 | 652 |
| Corretto, through JNI | 221 | 270 | 384 | 963 |
| Bouncy Castle | | 466 | | |

That is 36 ns a block and about 35 for each hash. The first is the latency of the processor's own instructions, and the JDK has no way to skip the second. So the guess that finishing costs as much as compressing holds only for one block.

Since each round waits for the one before, two digests that are fed by turns overlap. For records of 1 KB that took 533 ns each in place of 659, and three or four digests did no better. For 200 bytes it gains nothing.
A slice's records are now hashed in pairs. Reading 32 records took 675 to 950 ns each against 793 to 898 before, so the gain shows only in some runs, probably those in which the core's other thread is idle.
Lone records of different batches are not paired: it would take a second pass over each frame, for under 1% of a node.

## Layouts that were weighed, and left as they are

| Change | By estimate it would save, at a node | Why not |
|---|---|---|
| A slice's digest over a hash of the publisher | 1 of 30 blocks, 0.04 us | Both other verifiers would need two forms for ever. |
| Sending each follower only its own tag | 96 of 1,500 bytes | A proposal is encoded once for all, and a follower returns the leader's tag as proof of malice. |
| A number for each credential on a link | 143 bytes | Proposals may be dropped, so each link would need a table that both ends agree on. |
| Leaving the root of the slices out of a header | 32 bytes | A second byte form of a batch. |

The last three together are 18% of what peers send, or about 0.3 us. They matter more where the network is the limit.
