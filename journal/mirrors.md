# Mirrors

**The problem.** Only the voting nodes served history, so 2,000 subscribers with 30 GB each had to go through the machines and links that carry live traffic. [Reading a backlog](reading-a-backlog.md) has what that does to the p99.

**The design.** A mirror is an app that reads its member's object store and answers `Fetch`. A subscriber verifies all as usual, so the mirror needs no seal, no disk, no format and no vote. [The guide](../docs/guides/mirrors.md) has its rules.

| Question | Chosen | What lost, and why |
|---|---|---|
| Does a mirror unpack and check what it serves? | No. It copies a block's slim batches under a new table of authors, and hashes nothing. | A prototype that unpacked took 2.2 CPU seconds a GB. The subscriber checks anyway. The price is that a rotten object makes an honest mirror look like a liar, which costs a minute. |
| Where does an answer begin? | At a block, which may be below the height asked for. | To cut a block it would have to hash the batches before the cut. |
| One range for each request? | Up to 4 MiB in several frames, from one ranged read of each segment. | A block is at most 256 batches. With a store 20 ms away, one partition would get 15 MB/s. Stripes would have to guess where blocks end. |
| When does a subscriber decide? | Before it subscribes, by the age of its place and one `HeadQuery`. | Deciding at the first large delivery, as stripes do, lets the member send a whole window first. That is all of a small backlog. Going by age alone would cost a listing for every idle partition. |
| A `Link` and a `Route`? | A small link of its own. | Routes count their links as members. |
| What stops a mirror that trickles? | An answer must be at least half full, or the partition goes back to the members, and must come within ten seconds. | A trial of the speed, as for stripes, would send a crowd to the members just when the mirrors are busiest. |
| Retired keys | As at a member's link: a quorum confirms the roster after the range has come. | Refusing such ranges would end the mirrors' use for 30 days at every change of keys. |
| Its own module? | A package of `node`. The command hands it the governance log through an interface of one method. | `node` may not use the client library, and a module would have had five classes. |

`Cursor.onMirrored` is the only new code behind the client's wall. It is `onDelivered`, except that a contradiction is the mirror's fault and never the reader's divergence.

## In the simulator

With `--mirrors`, half of all connections meet an honest mirror, which runs the real `BucketReader`. The others are down, stall, trickle, flip bits, muddle genuine ranges, or serve all that was ever uploaded before a recovery.
Any number may lie. The server's sockets, rights and memory are not simulated. `MirrorTest` has the first two on real processes.

| Seeds | Answers by honest mirrors; by others | Ranges of a lost branch | Failed |
|---|---|---|---|
| 1 to 60, `--mirrors` | 445; 156 | 0 | none |
| 101 to 180, with `--losses` | 601; 329 | 17 | none |
| 201 to 330, with `--mixed` | 1,003; 483 | 2 | 294 |

Seed 294 fenced a publisher by the members' clocks, which looks like CLIENT-611. It was not traced, and publishers use no mirror.

*A bug that the simulator could not find.* A mirror does not count a first block that begins early, and the client counted its new part, so it would have left an honest mirror for sending too much.
The simulator's blocks never fill a request. It was found by reading, and `MirrorReaderTest` has it.

## Measured

`mirrored-return.yaml` at scale 0.05 on a calm machine of 32 cores, with `--cold uploadSeconds=4,segmentKib=1024 --returning-yield`. 2,000 subscribers return to a backlog of 2.7 million messages, or 3.1 GB on the wire.
Each row is one run, with no violation. The host took cores away during the second.

| | Live p99 in 5 s: just before; at worst | All back in | The voters sent, for each message published |
|---|---|---|---|
| One mirror for each member | 28; 163 ms | 10.4 s | 2,599 bytes each |
| No mirrors | 25; 311 ms | 15.2 s | 3,545 bytes each |

**The target of 1.2 times is missed**, at 5.8. The report's own ratio for that run was 0.95, and is misleading: its yardstick has the start in it, and its worst window is not that of the series above.
The voters sent 3.4 GB less, which is about the whole backlog, but their exact part was not counted. The mirrors sent 3.3 GB in 72 CPU seconds, or 46 MB for each, with their compilers and 2,000 handshakes.
Subscribers left a mirror 443 times. Why was not looked at; the mirrors had only idle cores. The 6,000 handshakes with the voters remain, and so does sharing one machine.

On overloaded cores, 60 subscribers returned to seven mirrors under the checker, with no violation. Many mirrors missed their five seconds there, and the members served the rest.

[A later run](returns-against-their-targets.md#the-return) explains the departures, and counts the voters' part.

## Serving a copy

A mirror takes its frames from a `MirrorSource`. The second one reads the folders of `tally export --follow`, and lies in the command, because `node` may not know the format of an export.
It keeps each file's first height in memory, and finds a file's ranges by their lengths, without reading them.

*What was not foreseen:* a copy that held every message did not hold every batch. An export began at its first message, so a checkpoint between two periods was in neither, and a subscriber could not have continued its chain there.
A period now begins with the checkpoints before its first message. They disclose nothing. A partition that is idle for longer than its retention still loses them, and a subscriber is then told of a gap.
To let a subscriber jump over batches without messages would have been a new rule behind the client's wall. To start one message early would have been simpler, and would have disclosed that message.

`MirrorTest` has a subscriber read 600 messages that have all expired, from a copy of two periods with a checkpoint between them. It also has a mirror on a bucket in MinIO.

## Not built

- It has no shares. One app can keep it busy, and the others then go to the members.
- It does not read ahead, and a subscriber has one request open for each partition. So a single partition waits for the store and the line once for every 4 MiB.
