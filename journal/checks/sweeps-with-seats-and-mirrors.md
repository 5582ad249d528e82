# Fresh seeds after seats, mirrors and fixed shares

`tools/sweep` ran the 700 mixed seeds from 9300001 on 41833d26b. One failed.

**Seed 9300246** has seven members, with recoveries, losses, secrets and mirrors. The second recovery gave up batches that one node held, so that node was wiped, and it resumed partition 3 from its object store at height 6.
It served heights 1 to 4, and then said that neither its disk nor its store had a good copy of height 5. The simulator had damaged no store, so it objects with `RECOVERY_KEEPS_WHAT_WAS_SYNCED`.
A second node had said the same of its own store a moment before. All seven had certified height 11, and no client had been told anything wrong when the run stopped.

The cause was not traced. Nor is it known whether the node's repair would have filled the hole, or whether earlier code does the same.
