# Cold history

**Problem.** Thirty days of the peak are 648 TB a member, and a node that has lost its disk votes nowhere until it has fetched its whole retention. Old history should lie in each member's own object store, and a node's disk should hold hours.

**This is not finished, and no node uses it.** [cold-history.patch](cold-history.patch) adds the module `broker/cold`, which writes, checks and reads such history. The branch was not merged, because until a node drops its own copy it only costs.

## What the patch has

| Part | What it does |
|---|---|
| `FolderObjects`, `S3Objects` | Put, get, list and delete. The AWS SDK is given its endpoint, region and keys, and no profile, so it looks for none. A folder that is missing is an error, not an empty store. |
| `ColdSegment` | A partition's ranges without the hashes, heights and offsets that a verifier works out anyway, and with each publisher once. The ranges' own certificates vouch for every byte. |
| `SegmentName` | The key has the partition, both heights, the next offset and the last hash. One listing finds a height, so there is no manifest. |
| `SegmentUploader` | Cuts at 16 MiB, after 15 minutes, or after a day if tiny. It reports a head as safe only once the object has been read back and verified. |
| `ColdLog` | Verified reads by height and by offset, a list of gaps, and deletion below a certified trim point. It refuses a branch that a recovery gave up. |
| `tools/setup/minio` | Installs conda-forge's MinIO. The test starts it on loopback with its update checks off. |

Nineteen tests pass, eight of them against MinIO. They read from a real `Store` with real certificates. Every single flipped bit of a small segment is refused.
With 86 publishers and messages of 1 KiB, one to a batch, a segment takes under 1.10 bytes for each byte of payload, against a target of 1.15. No speed or CPU was measured.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Where is a segment cut? | At one of the store's own certificates | A cut that is a function of the chain would give all members equal objects. But the store keeps one certificate for each block, so such a cut needs a chain of headers to the next. A gap can be refilled from any peer's ranges without that. |
| What says that a batch may leave the disk? | A head that the node keeps itself | A bucket's listing proves nothing. A node that forgets the head uploads again, and overlapping segments do no harm. |
| Where does the uploader read? | Through `History` | It needs nothing of [the layout](a-bundle-in-the-journal.md), and cannot hold up a vote. It does decode and hash every batch twice, so the target of 6 CPU seconds a GB will probably need a path from packed bytes to packed bytes. |
| Is a read verified at the node? | Yes, the whole segment, which is then cached | The bucket is trusted no more than a peer. A reader of one batch pays for 16 MiB, until segments have an index. |

## What is missing, in order

1. **Wiring.** A thread and settings in the node, the safe heads in the state file, an alert, `tally doctor`, a folder for `tally dev`, and the module's entry in `ArchitectureTest`. The tests' code also has a lint warning left.
2. **Dropping local blocks.** `SpaceReclaimer` asks only `TrimState.startHeight`. That can become the greater of the trim point and the safe height of some hours ago. `BlockLocator` must then turn to cold history below it, and must not call that damage.
   The scrub and the shares of the disk must know too, and a store that stays down must end in refused publishes.
3. **The state at a segment's start.** Searches by time and sequence number, `LogStart` and paths in the history tree all need a `BlockStart`. It should lie at the segment's head, and be checked against the next checkpoint.
4. **Retired keys.** A stored certificate stops being conclusive after three changes of keys, and `ColdLog` then refuses it. It needs an anchor, which needs item 3.
5. **A start from a checkpoint,** which needs checkpoints that state the hash of their `LogSummary`. Then refilling from peers, `tally history`, and the simulator with lost disks, key changes, trims and recoveries.
