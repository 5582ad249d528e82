# Cold history

**Problem.** Thirty days of the peak are 648 TB a member, and a node that has lost its disk votes nowhere until it has fetched its whole retention. Old history should lie in each member's own object store, and a node's disk should hold hours.

[The reference](../docs/reference/cold-history.md) says what was built. This page says what else was considered.

## Decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| Why does a node believe an object? | It has sealed it, with a secret of its own | The first version checked certificates alone. That refused everything after three changes of keys, and covered neither the state that searches go by nor the marks of retention. A path into the node's own history tree would need other segments, so one hole could block the repair of another. The node's signing key would not do, since a lost machine's keys are retired and then count as public. The price is one more secret to keep. |
| Where does it join the store? | As a third source of blocks, behind the journal and the archive | A second `History` would have repeated every search and proof. Each cold block therefore carries its `BlockStart`, which costs about 2%. |
| What says that a batch may leave the disk? | A read-back just before, remembered only in memory | A durable "safe head" after the upload was the first plan. It would not notice a store that is rolled back in the hours between, and needs a place in the state file. |
| One released height, or a set? | A set | With one height, a hole that is being refilled for days would keep all later history on the disk. |
| How is a store refilled? | By the ordinary repair to the disk, and then the ordinary release | A path from peers straight to the store would be faster, and a second copy of the rules about lost branches. |
| How does an empty disk start? | From a sealed copy of the state just before a checkpoint | The plan was for each checkpoint to state the hash of its `LogSummary`. That hashes up to 25 KB for each checkpoint on the replica's thread, and taxes exchanges that have no store. The checkpoint already proves all that safety needs. |
| How is the newest resume point found? | Under a fixed key | A bucket lists only upwards, so finding the last segment takes about twenty requests a partition. |
| Where is a segment cut? | At one of the store's own certificates | A cut that is a function of the chain would give all members equal objects, but needs a chain of headers to the next certificate. |
| Who waits for the store? | Threads of their own, after a first try that may not wait | A timeout alone would let a few old resends hold all the threads that acknowledgements need. |
| How is expiry spread out? | Each partition deletes at its own time in the hour | Shifting the marks by partition changes which checkpoint is valid, also where there is no store. |

## What the simulator found

`--cold` gives most members a store that goes down, fills up, spoils uploads, loses objects or is rolled back, and mixes that with every other option.

- After a crash, the index can still name a history file that was released and deleted. If the store was down just then, the node took that for damage to its disk and fetched the batches again. It showed in 2 of the first 60 mixed seeds.
- With every object of a store spoilt, the scrub found them at its usual pace, one by one. It now hurries after a find.
- Two runs of three groups used up the simulator's events, of which cold history had 4%. The last check waited for the groups one after another, and now watches them side by side.
- A recovery read a restored folder whose store had lost objects, and then one whose store was down. The real command reports both and goes on, but the simulator's recoveries assume that nothing they read has rotted.
  It now undoes a store's rot when it replaces the disk, and waits out an outage before it supplies or enacts.
- Thinking that seed through showed that [a recovery could not use an older backup](bugs/backup-older-than-cold-history.md). The first answer was to ask operators for versions of deleted objects. The store now keeps the trim point instead.

## Speed

[Later runs](cold-history-measured.md) replace these figures, and explain the misses. These are single runs on busy machines.

| Change | Gain by itself |
|---|---|
| Remember which heights are cold. A look-up of one in the index stepped over every deleted entry, which took about half of a reader's time at the node. | 300 to 367 MB/s, and 7.0 to 5.8 CPU seconds a GB |
| Pack from stored bytes without hashing the records. The read-back hashes them anyway. | 11.6 to 10.9 CPU seconds a GB, where the profile had promised over 1.5 |
| Let uploads rest while they keep up, and measure what waits without reading it. | Not measured by themselves |

The first misses were 10.9 CPU seconds a GB, 368 MB/s, an index of nine times, and a live p99 of 3 to 16 times. This was known of their causes:

- **CPU.** Before the second change, a quarter of the uploaders' time was hashing and over a fifth the kernel's copying. The compilers and freeing files come on top. With 6,000 partitions and uploads every 5 to 20 s it is 16 to 34 µs a message,
  because segments are small and their batches are read one by one from the journal. The usual five minutes were not measured under load.
- **One subscriber.** It used 6.4 CPU seconds a GB itself, and the node 5.8. The run of 20 GB over 6,000 partitions did not finish in the 220 s that it was given.
- **The index.** The benchmark has all history on the disk first, and ends before RocksDB has compacted the deleted entries away. A long run was not made.
- **The live p99 during a return.** The host was starved, the tamperer began at the same time, and there was no run without cold history beside it. So the cause is not known.

## Not done

- **The `tally history` server.** Readers would have to be sent there, which needs an identity that the node's key delegates, a message for the redirect, and a second place that enforces rights and revocations.
  A server behind the node needs none of that, but the node would still receive, check and encrypt every byte.
- A rebuild with ten times the history was not tried. It reads one object for each partition, however many there are.
- A reader gets no block ahead of time, and nothing was measured against a distant bucket.
- After a restart each partition's last segment is read back once more, since its last block is still on the disk.
- A name that lies far beyond a log's head keeps that partition from writing resume points until it is deleted.
