# CORE-1002: on narrow lines, a large message is copied again and again (open)

**Found by** a model that tested the core and had not written it, at 44449001f and 5a2c070e0.

**The promise.** It breaks P8 and O8, by which publishing goes on while five honest members reach each other, and an overload only delays. Those state no time, but nothing was logged in fifteen times as long as the line needs. It also breaks B17, since other members waited for over 30 s. Nothing is lost. It takes lines of a few Mbit/s, which the simulator's `--links` and "Narrow links" in tuning.md mean to cover.

**How it showed.** A proxy before each peer port limited what that node could receive from its peers, and lost nothing. Clients had no limit. One `tally publish` sent messages of 1 MB to one partition, while another member published single lines to a topic of its own. No node failed. Each row is one run.

| Members | Line | Sent | Logged | The lines carried | Longest wait of the other member |
|---|---|---|---|---|---|
| 7 | 1 Mbit/s | Two messages, which take 16 s | Nothing in 154 s | 126 MB, where 14 would do | 32 s, with a timeout of 30 |
| 7 | 1 Mbit/s | The same, for longer | Nothing in 247 s | 203 MB | 33 s, with a timeout of 30 |
| 7 | 4 Mbit/s | A backlog | 6 MB in 73 s, with room for 36 | 208 MB | 9 s |
| 4 | 2 Mbit/s | A backlog | 4 MB in 169 s, with room for 42 | 142 MiB | It timed out four times after 10 s |
| 4 | 2 Mbit/s | A backlog | 5 MB in 79 s, with room for 20 | 64 MB | 16 s |
| 4 | 2 Mbit/s | One message at a time | 3 MB in 76 s, with room for 19 | 59 MB | 16 s |

In each run `/ready` said at times that the group was halted.

**The control.** In the first row's exchange, the same 2 MB were logged in 111 s as messages of 10 KB. The lines still carried 87 MB, so small messages are copied too often as well. The script first also demanded less than three times the needed bytes, which that control failed. It now asks only that the job ends within 150 s. Four members on 8 Mbit/s logged messages of 100 KB at 55 and 72% of the line's rate.

**The likely cause, from reading the code.** A slice that is late goes whole to every member, in `Requests.show`, and each of those passes it whole to the leader, in `passOn` and `pushLate`. So the leader's line gets six copies at once, which takes 48 s at 1 Mbit/s. `LaneQueues` believes no wait over 30 s, so the copies are repeated and the leader is replaced, and its successor gets all of them again. Each node counted 13 changes of leader in the third row's run.

**A fix to try.** Tell a member the hash of a large late slice first, and send its bytes only if that member asks for them.

**An attempt that failed.** A node sent no slice again to a peer while a copy was queued for it, nor for three times as long afterwards. In memory, with two messages of 1 MB at 1 Mbit/s, relays fell from 88 to 61 MiB in 160 s.
But proposals rose from 27 to 55 MiB and changes of leader from 5 to 9, and still nothing was logged. As 200 small messages, the same bytes took 154 s in place of 143.

So the copies are not the whole cause. By reading, followers time a leader whose proposal is still on its way, since the period grows only when more than f nodes report a queue. Each deposed leader's proposal then shares the line with its successor's.
To take one leader's word for its queue would let a liar hold its partitions up.

**Test.** `NarrowLinksTest#soAreThoseOfOnePartitionIfEachMemberCanReceiveLittle`, marked as expected to fail.
