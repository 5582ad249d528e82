# An amnesia that nobody heard hid an old disk

**How it showed.** A node signed in a start that no peer heard, with its clock ahead. It then found its journal damaged and rejoined, still unheard. It ran from an empty folder for a while, and from the first again.
Six truthful peers showed it the second folder's start, and it took no notice. Two batches were certified at one height.

**Cause.** Since [FORK-5](bug-fork-5.md), an amnesia settles all start numbers up to the disk's last. The second folder numbered on from what the peers had seen, and so took a number that the first had settled.

**Fix.** An amnesia ends only once q peers say that they have stored a later start. Each heartbeat carries that number. Nothing is settled after the end. With q − 1 peers, the two liars could be all that they share with the next disk's q − 1.

**What else was considered.** Settling only the numbers that were shown fails too, since a liar can show one that no honest peer has. Tying the echoes to the start needs no new field in the heartbeat, but a following group without partitions has no echoes.

**Sibling.** A disk kept 64 nonces, so 65 unheard starts in a row settled a number in the same way. It now keeps 4,096, at 8 bytes for each start that there has been.

**Tests.** `ReturningDiskTest`, the planted bug `amnesia-ends-unheard`, and `starts.pml` in the model, which finds the same story.

**Cost.** A heartbeat has 8 bytes more, and an amnesia lasts up to two heartbeats longer.
