# KN-51: a node that was killed just after its journal was replaced forgot votes unnoticed

**Found by** the model that fixed [OUT-10](bug-out-10.md), as [what remained](../files-that-lose-their-names.md) of it.

**How it showed.** The journals of four running nodes were copied, one more message was acknowledged, the copies took the journals' names, and the nodes were killed. None of the four knew at its next start that it had forgotten votes.

**Cause.** The mark stated the journal's last frame only every 2 s, and when the node found a name lost. A kill came before both.

**Fix.** Each sync of the journal now writes its frame into the mark, before any vote rests on it. That write is not synced. It lies in the kernel's cache, which a kill does not touch. In the same run on real processes, all four nodes then knew.

| Option | Why not |
|---|---|
| Sync the mark too | It would double every sync, for a power cut within 2 s of such a replacement. |
| Map the mark into memory | A kill could tear the number, and a file that somebody cuts short would crash the node. |

**A wrong guess** was that this case leaves no trace. It was thought that any trace must be durable, but it only has to outlast the process.

**What remains.** A power cut within those 2 s can lose the write. And the mark's own update, every 2 s, reads the frame some microseconds before it writes it. A sync in between is missing from the mark until the next.

**Test.** `RollbackMarkTest#aCopyFromJustBeforeAKillCountsAsRestoredUnlessItHasTheLastVote`.

**Cost.** One system call for each sync. In a loop of 2,000 syncs of 4 KiB on a crowded machine, taking turns every 20, the median rose from 190 to 198 µs. The write took 6 µs, and 26 at the 99th percentile. A node's latency was not measured.
