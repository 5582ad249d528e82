# Testing marks, turnout and level 4

A model that had not written the code read the fixes of the node, of level 4, of the second verifier and of the console at ffc199268, and then tried them on real processes. All runs had four members and eight shared cores.

## Three finds, all fixed

| Find | How it showed | Fix |
|---|---|---|
| One liar could halt its group through `Turnout` (P8). | It was read, and then shown in a simulated group: one heartbeat with colliding partitions took 11.9 s of a replica's thread. | The tables are the JDK's, and it takes 28 ms. See [OUT-12](../bugs/bug-out-12.md). |
| An upgrade could be taken for amnesia. | It was read, and shown by `MarkPlaceTest`. If a mark lay in an overlay, the new default silently moved to the configuration's folder, where there was none. Only the changelog warned. | The default moves only if it leaves no mark behind. Otherwise the start is refused, and says what to move. To move it unasked would have made `--check` and `doctor` write. |
| The console called a late member healthy. | With large packets dropped, the member was slow throughout, but shunned only part of the time, and the console went by that. Its notice named nobody. | The node says which members are slow, and the page names them. |

## Runs

| Run | Result |
|---|---|
| The first cases of OUT-10, 12, 13, 15, 16 and 19, and of the second verifier | All pass. OUT-13 ran after the first two of these fixes, and the rest before them. A first start of all was void, as it was made in the wrong folder. One of OUT-13 was void for want of `kcat`. |
| A rolling upgrade from 073fec630 by the guide, under 20 records a second. Two members went back, one after SIGKILL. Then came the vote, and SIGKILL for all. | All 1,551 records were logged once and read once, and no node counted as restored. Old tools were refused as the guide says, and the nodes named the app. |
| Six rounds of SIGKILL, for one node or all, under 30 MB/s and through 44 journal files | No node counted as restored or stopped by itself. All 98,320 records were acknowledged. They were not read back. |
| Hard links, `chown`, `chmod`, `touch`, `doctor`, `audit` and a second start, on a running node's folder | It stayed ready. |
| Journals replaced under load by copies that were 0.3 s old, once with SIGTERM right after | The node exited 1, counted as restored, and rejoined. All 512 records were there. |
| Whole copies on all four idle nodes | All stopped, and went on after a start without a recovery. |
| A mark on tmpfs, after the fix | The start was refused. Once the mark was moved, the node voted. |
| 6,000 partitions at about 1,000 records a second, then 30 MB/s, then a topic's deletion with a member away | None of 896 samples showed a slow voter or an unready node. `Turnout` was in 3 of 113 samples of the replica's thread. |
| Large packets dropped for a member, and then passed again | No node was ready after 4.5 s, nor in the next 30 s. All were ready 3 s after the link was mended. |
| 90 receipts, anchored receipts and exports from two groups, with encryption, trimming and a recovery of group 1 with a loss | Both verifiers gave the same verdicts, and both built pages called each valid. `--check-signatures` said true for all 26 messages. The script's deletion of a topic was mistyped, so no file is of one. |
| Seven passwords for `add-user` | Spaces at an end and a byte order mark were refused. An inner space, CRLF and an accent were taken. |
| `LevelThreeSamplesTest`, `ConsoleInTroubleTest`, `ConsoleTest`, `UnsignedMessageTest`, `OldFoldersTest#stoppedCleanly` | They pass. Two runs of the last failed: one ran from classes, which state no release, and in one a node found its port in use. |

Two guesses were wrong. Deleted partitions stay in surveys, so they make no peer trail. And no file that an operator is told to delete stays open for writing.

A real power cut was not tried. By reading, the mark states only frames whose sync has returned. The late put was only read.
A liar can still pass as one to spare, by sending votes until it is needed. No rule can prevent that.

## The changed tests

| Of | Verdict |
|---|---|
| The node's fixes | They are as strict. Only constructors and one input series changed. Two bounds were kept by dropping a series that is always zero, and a blank line. |
| Level 4 | One was weaker: `OldFoldersTest` had come to propose a lower level, and no longer one that skips a level. It now tries both. The rest count one level higher, and the renewed vectors have the same verdicts. |
| The cases outside the promises | Each replacement pins what happens in the same story, where the marked test demanded a better outcome. So none is a fix, and whether one is possible was not judged here. The three that were deleted have a passing neighbour with that story. No passing test lost an assertion. |
