# An empty node could still be fed a lost branch, because it counted itself (CORE-802)

**Found by** a model that tested the fixes of recoveries and had not written them, at 17dabbfb3.

**The promise.** It is what remains of KB-17, against P7 and the changelog's "no liar can feed it a lost branch". It takes f members that deny or have forgotten the recovery, besides the empty node, and f that missed it.

**How it showed.** Three of four members enacted a recovery with a loss. One of them was then rebuilt while a second was off. The third ran on its backup from before the recovery, and so said what a liar would. The member that had missed the recovery came back, and the rebuilt node stored its lost messages. It showed in two of two runs.

**The control.** If the third keeps its own folder, the rebuilt node stores only the kept log.

**The cause.** `Recoveries.isConfirmed` asks for q − 1 peers, and counts the node itself. The f + 1 members that this quorum shares with the enacting one can be the f liars and the node itself, which has forgotten.

**Fix.** [KB-17](bug-kb-17.md) has it, and its test.
