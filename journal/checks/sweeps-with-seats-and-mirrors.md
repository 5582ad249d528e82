# Fresh seeds after seats, mirrors and fixed shares

`tools/sweep` ran the 700 mixed seeds from 9300001 on 41833d26b. One failed.

**Seed 9300246** has seven members, with recoveries, losses, secrets and mirrors. The second recovery gave up batches that one node held, so that node was wiped, and it resumed partition 3 from its object store at height 6.
It served heights 1 to 4, and then said that neither its disk nor its store had a good copy of height 5. The simulator had damaged no store, so it objects with `RECOVERY_KEEPS_WHAT_WAS_SYNCED`.
A second node had said the same of its own store a moment before. All seven had certified height 11, and no client had been told anything wrong when the run stopped.

**The cause.** Nothing was lost. Heights 5 and 6 had been prepared before the first recovery, and were certified just before the second. The two nodes that stored that certificate did not report. The reporters' old disks
had only the earlier lock, so the plan kept both batches at the lock's rank, and with that it gave up the later certificate. The nodes' segments held the right batches under a certificate that clients now refuse, so the nodes rightly
would not serve them. Both had a good copy from their peers 0.6 s and 1.0 s after they had found that.

| Option | Why not |
|---|---|
| Keep a certificate whose last batch is the plan's base | It mends this seed alone. A certificate of height 5 cannot show that it leads to height 6, and the rule is one that replicas and clients share. |
| **Correct the simulator's rule** | Chosen. It excuses a missing height only if the last plan has kept that very batch and given up a certificate of it. That node must then be mended by the end of the run, as after rot, which the old rule never asked. |

The node's log calls this damage, and advises checking the store. That is a false alarm, which needs a recovery with a loss.
