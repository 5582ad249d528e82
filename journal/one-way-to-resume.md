# One way to resume, and one fenced save

**Problem.** Lone readers, shared groups and the gateway each had rules of their own for going on from a position. On real processes that skipped messages
([LIB-215](bugs/bug-lib-215.md), [OUT-1](bugs/bug-out-1.md), [REV-6](bugs/bug-rev-6.md)) and undid confirmed saves ([REV-4](bugs/bug-rev-4.md), [REV-5](bugs/bug-rev-5.md), [LIB-209](bugs/bug-lib-209.md)).
Old and new libraries and gateways share the registers during an upgrade, and level 2 refuses any byte that it does not know. None of the options below was timed.

## Resuming is a write

A lone reader and a subscriber that gains partitions both call `SavedPositions.takeUp`.

1. `StartFinder` reads the positions, reports what is in doubt, and locates a start where there is no position.
2. One compare-and-set stores a position for each partition. `GroupPositions.afterResume` judges the starts by the table that this write replaces.
3. Reading begins from what the write has stored, and from nothing that was read before it.

So a former reader's save either came first and is seen, or comes later and is checked against this write.

## What fences a save

| Option | Why not |
|---|---|
| The register's count of writes, as before | A group's subscribers write in turns, so they cannot tell a peer from a reset. |
| An owner stored with each position | A subscriber or gateway of level 2 would drop it with its next write, and every holder would seem fenced. |
| **The position itself** | Chosen. A save replaces only what its reader resumed from or has saved. That needs no new byte, and sees the writes of level 2 too. |

`SaveFence` has that rule. Four things lie around it.

- A lone reader is also fenced by any other process's name in the table, until it resumes again. To fence it only once [let the older process win](bugs/bug-lib-503.md).
- A shared group's lease knows which offsets were handed out under it, because the same process may resume a partition twice.
- The gateway's `ReaderFence` shows a commit in the reader's table before it stores it, and refuses for the moment a commit that a reader's first write has crossed. That commit is stored, so its error is one that leaves the outcome open, and that clients retry.
- A recovery can bring back a reader's own earlier save. Its lower number shows that, and it fences nobody.

**Cost.** `resume` always writes, and the first save after it reads both tables again, since a commit may have crossed that write.

## In the simulator

With lone readers alone, a disabled `SaveFence` went unnoticed, since the name of the writing process fences those too. So the simulator now runs shared groups as well, whose threads take turns with it.
Of its 12 seeds, 6 catch that planted bug as a save that undoes a reset. Six catch a subscriber that drops a silent peer after 3 s, as two owners of a partition. The check for rewinds has not been seen to fire.
