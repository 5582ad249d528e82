# Handing over a period

## The problem

A model that played a bank's platform team needed 36 commands and 56 s to export one topic of 12 partitions between two times. Nothing showed that the files were all of it,
and no command printed their messages. An export proves that nothing is missing *inside* its offsets. A period needs three more facts: where it starts in each partition, where it ends, and that there is no other partition.

## The start

Times never fall along a log. So any certified header from before the period bounds it from below, and it need not be the adjacent one. A header shows only hashes, so it discloses no neighbour.
If that batch has expired, the trim point in a certified checkpoint does the same.

## The end, and the count of partitions

A header from after the period bounds it from above. But an idle partition has none, and one that was never written to has no batch at all. These were the options.

| Option | Why it lost or won |
|---|---|
| Wait for a routine checkpoint. | With 30 days of retention they come 11 hours apart, and an empty partition has none. |
| Publish a marker in each partition. | An auditor's app may not publish, and readers would get the markers. |
| Let a reader ask for a checkpoint, as a publisher with an expired ID can. | That allows one a minute, so an export could wait 60 s. The governance log takes no requests, on purpose, so the count of partitions would stay unproven. |
| Prove the count by all leaves of the tree of placements. | It shows the auditor every topic's name, and still needs a governance checkpoint from after the period. |
| Take the count's date from the `governanceHeight` of the partitions' last batches. | This was the first guess, and it is wrong. A voter accepts an old governance height, so a lying leader chooses it. |
| **A quorum's signed word.** | It won. One question to each node covers every partition and the count, at once, and logs nothing. |

The word states the heights that the node has *attested*, and not those that it has seen certified. A quorum has attested whatever is acknowledged, so any quorum of words has an honest one that covers it.
A liar that states too high a height is simply left out. The price is a new question in the client protocol, so a quorum must run this release.

At first the words covered only the heights and the date. `DamagedFilesTest` then spliced two true periods into a third, valid one. Its claim still held, since any earlier header bounds the start, but
its count of messages was too high, and a flipped bit in a time could give another true period. So the words now also sign the times and the offsets, and are asked for last.
The Java code for that hash was wrong at first: it hashed a header in the middle of hashing the leaf, on the same thread's engine. It agreed with itself, so every Java test passed. The second verifier rejected three vectors, and so found it.

What it cannot give is a batch that is dated inside the period and certified after the words, as a change of leader can cause. The format says so. A follower does not lose such a batch,
because each of its periods starts at the offsets where the last one ended, and not at a time.

## The shape

The period's proof is a file of its own beside ordinary exports. So the export's format did not change, old verifiers still read the parts, and `--follow` is only a series of periods.
One file for everything would have been simpler to hand over, but could not be written in parallel.
The proof is written last. Parts without it are reported as `MISSING`, so an export that was killed never looks whole.

The keys of encrypted messages lie beside the export, 32 bytes for each message. A sealed record commits to its key, so they need no signature, and the same export can go to one party with keys and to another without.

In CSV, text gets an apostrophe unless it begins with a letter or a bracket. Guarding only `=`, `+`, `-` and `@` stops formulas, but a spreadsheet still turns the reference `007` into 7.

## Finding a message

A key's partition could be computed, but publishers may choose partitions, Kafka's clients hash differently, and topics grow. A search that says "not there" must be right, so `tally find` reads everything.
It shares the partitions among up to eight clients with different homes.

## Measured

Four members under `tally dev` and the command shared 16 cores of a busy machine, with the data in memory. The topic had 12 partitions and a million messages. Each command is a fresh JVM.

| Command | Messages of 100 bytes | Of 1,000 bytes |
|---|---|---|
| `find --key --receipts`, three runs | 3.9, 3.7 and 4.0 s | 6.3, 5.4 and 4.6 s |
| `export`, 975 MB | | 10.2 s |
| `verify` | | 4.2 s |
| `verify --messages`, JSON lines and CSV | | 23.4 and 23.1 s |
| `anchor` | | 5.1 s |

All but `find` had a heap of 200 MB. Anchoring 10,000 receipts took 5.0 s. The target for `find` was 3 s, and is missed. It took 10 s of CPU for the small messages and 13 to 15 for the large, so most of it does not depend on the bytes.
`--messages` then ran on one thread, to keep the order without holding an export in memory.

### Again, on quiet cores

The same case with messages of 1,000 bytes, on 16 cores that ran nothing else, after backlogs had become faster to read. `find` itself was not changed, and saved no receipt.

| `find --key` | Seconds, in turn |
|---|---|
| As it ships, with the start cache | 2.68, 2.55, 2.25, 2.48 |
| Without the start cache | 3.97, 3.98, 3.53 |
| With huge pages | 2.30, 2.17, 2.30 |
| With the parallel collector | 2.46, 2.57, 2.24 |
| With a young generation of 128 MB | 3.16, 3.04, 3.23 |
| With the optimizing compiler five times sooner | 2.59, 2.49, 2.29 |
| A search of nothing, with the cache and without | 1.02, 1.09 and 2.22, 2.29 |

So it meets its 3 s once `tally cache` has run, and a second of that is the start. The guess that the serial collector held up the eight clients was wrong: in a search of half the size its pauses added up to 0.27 s of 6 on busy cores.
In that profile the compiler's threads were the busiest, and a fifth of the samples in Java were SHA-256. Huge pages gain about 0.2 s, but only Linux knows the option, so nothing was changed.

`verify --messages` now checks up to 64 files side by side. Each writes its messages to a nameless file beside the result, and those are appended in order. It takes 4.5 s in place of 11.5, with the same bytes and a heap of 200 MB.
The price is room on the disk for the result twice, for a moment. A topic of one partition gains nothing.

### The start of a search

An outsider's trial took 3.1 s without the start cache, so `find` was profiled, with four members and the command on three crowded cores. Samples were 5 ms apart.

| Seconds of processor time | Two messages | A million of 1 KB |
|---|---|---|
| The compilers | 2.9 | 5.3 |
| The main thread, which only starts the rest | 2.2 | 1.7 |
| The client's threads: TLS, frames and delivery | 0.7 | 3.1 |
| Hashes and signatures | 0 | 2.5 |
| Decoding and matching | 0 | 0.7 |

The search itself spreads over the cores, and has no hot spot to remove: its largest leaf is SHA-256, with about 1.3 s. The start does not spread. The main thread loads picocli, Jackson, both Ed25519s, epoll and BoringSSL in turn, at 0.2 to 0.35 s each,
and then the client's thread makes its P-256 key. None of those needs another.

Loading the network's libraries and the signatures on two further threads, as a node does with the first, took a search of two messages from 3.06, 3.31, 3.41, 3.14 and 2.77 s to 2.62, 2.42, 2.45, 2.30 and 2.26 s.
Those are five pairs in turn, without the cache, on the same crowded cores. It has not been timed on calm cores or with a million messages, so it is kept as [a patch](a-search-that-loads-side-by-side.patch), and the product is as before.

## A full disk

With a limit on the size of files, `export`, `export --follow`, `verify --messages` and `anchor` each exited 1, and left nothing half written. But `export` said only "File too large.", and now names its target and says that nothing is left.
`DisputeGuideTest` tries that. A disk that is really full has still not been tried.
