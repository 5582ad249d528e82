# Format levels

## The problem

Every node and client replays the governance log. A release with one new rule could void an old topic, and so shift all later partition IDs.
A liar can also log tomorrow's command today, where it lies without effect until a release understands it. And the last change of formats simply
dropped the old ones: nothing that e44506e5 wrote could be read by fd4d0370, which called its receipts altered.

## Where the level is stated

All of these were weighed on paper, and only the last was built.

| Option | What it costs |
|---|---|
| A command that the authorities sign | Each upgrade from level 1, and each new exchange, needs a ceremony with seven offline keys. A recovery can lose the command, so the planner needs another refusal, which would wedge a group that has lost every copy. |
| A command that any node may log | A liar can log it under the old release, and then choose from which height old records are judged by new rules. |
| A field of the founding roster | It serves only new exchanges, and changes the fingerprint's definition. |
| A field of the governance log's checkpoints | The old release cannot certify one, which is right. But a new exchange either judges its first batch by the old rules, or begins with a checkpoint of nothing. And code that applies a certified batch, as storage does, has no catalog to ask. |
| A byte of every batch's header | The epoch has four bytes and is at most 1,000, so the header stays 112 bytes. In the journal, whose numbers are written short, a batch takes 3 bytes more. |

With the byte in the header, the record of the upgrade is the first governance batch that says 2. A new exchange has it with its first record. An old one
makes a checkpoint for it at once.

## Why level 2 needs no vote

The two releases cannot connect, so any quorum that certifies a new batch runs the new one. This release therefore never begins a level-1 batch, in any partition,
even one that names a governance height from before the record. The first plan made such batches at level 1. That would have kept both sets of rules for
new batches alive, and a recovery that put the record one height later would have let a chain's level fall. As it is, a recovery's own checkpoint is of level 2, so
no plan can lose the upgrade and the planner knows nothing of levels.

## Later levels

A `SetLevel` takes all members, because five upgraded members may include two liars. Its `byQuorum` form keeps one member from vetoing for ever.
It holds from the end of its batch, so that an old release applies that whole batch rightly, and then stops. The release that brings level 3 must make a recovery keep it:
its planner can read the level from every certified header in the reports. Nothing of that is needed here, as this release cannot read such a report.

## Samples that stay usable

The samples of level 1 were written by fd4d0370 under libfaketime, three years back. That showed at once a test which would have failed two weeks later: it approved
a proposal that the sample had left open. Eight exchanges took about 300 KB each as separate gzip files, and take 319 KB together with the old vectors as one xz file.
A changed node's addresses are signed, so that one node keeps a loopback address of its own. A host name would have needed a resolver in every test's JVM.

The first generator of seeded values tried random arguments for Merkle paths too. Refusals multiplied through nested constructors, and it did not end within 25 s.
With paths made directly it takes 5 s.

## An upgrade with two builds

`RollingUpgradeTest` takes seven members from this build to a made-up level 3. The second build is this one's sources with eleven edits, which the test compiles in a few seconds.
A checked-in copy of the changed classes would have drifted in silence, and a flag in the product would have shipped a false level. An edit whose text is gone fails the test, as a planted bug does.

| Format | What level 3 changes | What a real release must switch by |
|---|---|---|
| Signed | A batch's chain hash covers a further byte. | The batch's own level |
| Wire | A peer sends a new frame first. | The connection's level |
| Disk | A batch's record has a further byte, and the folder's stamp is 13. | The first batch of level 3. `FolderStamp.claim` now raises the stamp at the start, which would leave a member no way back. |

All seven upgrade under the load of old apps, one goes back and forth, and the history checker judges that. A new app then publishes through the vote.
On 12 idle cores, with nodes that had only the quick compiler, the slowest of 12,871 publishes during the nine restarts took 785 ms. That is one run, and the publishes during the vote were not timed.

The test passed at its first run. Writing it showed two gaps. Nothing told the members whether old apps were still connected, though the vote stops those, so `tally status` now counts them. And the console showed no version.

**What remains.** An old app cannot verify a batch of the new level, so it runs only until the vote. After that its publishes may be logged, and it is told to upgrade. An app that is not connected is not counted.
