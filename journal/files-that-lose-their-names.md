# Files that lose their names

A node writes to open files, and a restart reads by name. In [OUT-10](bugs/bug-out-10.md) a tool put copies in the journals' places, every sync went on succeeding, and acknowledged messages were lost without a sign.

## When to look

| Option | Verdict |
|---|---|
| Every 2 s, before the mark's count rises | It leaves up to 2 s of acknowledgements in a file without a name. It is kept only for idle nodes, the lock, and files that are only read. |
| Before each sync | The name can go between the look and the sync. |
| **After each sync, before the vote leaves** | Chosen. A vote then rests on bytes that had their name after they were durable. |
| Ask the open file how many names it has | A file that was moved aside, or is in a backup of hard links, still has one. And the JDK cannot ask an open file. |
| Put the open file's contents back under the name | It loses nothing, but it would write into a folder that somebody is restoring. |

## To stop is not enough

Our first design only stopped. But a copy takes time, and a busy node syncs and votes between the tool's last read and its rename. That node would stop, start on the copy, and have forgotten votes without knowing it.

| Option | Verdict |
|---|---|
| Leave the marker `votes-lost` | Safe, but a tool that makes whole copies on all members would then cost a recovery. |
| **Write the last synced frame's number into the mark** | Chosen. The start compares two facts: a whole copy goes on, and a short one counts as restored. It also catches journal files that are put back under a stopped node, beside the latest `count`. |

The mark had a number to spare, but level 2 wrote a date there. So the frame has a line of its own, which the previous release passes over.

**What remains.** The mark follows the journal every 2 s, and once more when the node finds a name lost. If the node is killed between the rename and its next look, the frames since the last mark can be missing unnoticed. That is the same window as for a snapshot of a running node, and there only peers can tell. [KN-51](bugs/bug-kn-51.md) has since closed it for a kill.

## The cost

A loop wrote 4 KiB over existing blocks and synced them, on ext4 under Linux 7.3. The three variants took turns every 20 syncs, while other work kept the machine's 32 cores busy. These are medians of 1,200 to 4,000 syncs, in µs.

| Pause between syncs | No look | The JDK's `readAttributes` | `statx` for the inode alone |
|---|---|---|---|
| none | 66 | 104 | 69 |
| 1 ms | 226 | 276 | 225 |
| 3 ms | 268 | 292 | 286 |

The call itself took 2.4 µs, and we had expected no more. On tmpfs it adds 1.1 µs. The rest comes with asking for the file's times, as the JDK always does. Our reading is that recent kernels then give the next write a fresh timestamp, and so dirty the inode.
An earlier run at a busier moment showed about 100 µs on syncs of 400 to 670.

So a look costs 25 to 100 µs, and a message waits for three. `statx` would take nearly all of that away, for a native call on the path that P1 rests on, and a second way for other systems. We kept the JDK's call. Change that once a tenth of a millisecond shows in a message's latency.
