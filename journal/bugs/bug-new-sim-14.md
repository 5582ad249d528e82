# NEW-SIM-14: the simulator overlooked a flush that reached the disk just as the power failed

Both were errors of the simulator, which it found in itself. The nodes did right. The checks learn of a flush when its sync returns, and two rules took it that no other flush could be on the disk.

**A commit that was replaced.** A seed with `--politics --losses --links` broke `RECOVERY_KEEPS_WHAT_WAS_SYNCED`. A node's first flush after a recovery puts its certified head in the place of an uncertified commit, as "Enacting" in [the protocol](../../docs/reference/protocol.md) has it do.
The check allowed that after a sync, and called it a loss without one. It now allows just that replacement of a commit from before the recovery. The node must still have its lock.
`KilledAfterEnactingTest` shows it, and failed before. [The seventh reading](../checks/the-seventh-reading-of-the-core.md) checked this change, and narrowed it.

**An excuse that was not noted.** On ddd7c875, seeds 11100268 and 11100504 with `--losses --rosters --registers --expiring-ids` broke `LIARS_CANNOT_HARM_A_STANDING` and `PROGRESS`. The power failed in the last flush of `enact`, which excuses the node's lost votes.
The simulated network still took the node for one that has lost votes unawares. Such a node is kept from hearing a quorum's surveys until a witness tells it, and no witness could. The excuse is now also noted when a start finds it on the disk.
No check has changed for this. Both seeds pass on that commit with this change alone, and so does 732059 with `--losses --rosters` on 0f8fdcb1. It has no scripted test.

**Cost.** None.
