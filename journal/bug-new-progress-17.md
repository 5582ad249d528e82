# NEW-PROGRESS-17: after an outage that outlasted its ID, a message in an idle partition waited 100 s

It is not settled. It was seen once, and has no test. Nothing was lost or doubled.

**How it showed.** The third check of the promises found it, on real processes: scenario `expiry`, seed 35849, on 006dbc91. The seed fixes the faults, and not their timing. Two members lied, and all nodes lost proposals for 12 s while every clock ran 600 s on.
A publisher whose IDs last five minutes then had slices under an expired ID in five idle partitions. Four were acknowledged under the new ID 33 to 42 s after the outage, and the fifth after 100 s. Busy partitions took 9 s.
Another 101 of its messages, to other partitions, were all acknowledged 37 s after the outage, as if the stuck slices had filled its window.

The check allows 60 s, though promise 8 states no time. The longest waits of two earlier checks in this scenario were 37 s and 18 s.

**Likely cause, not proven.** The publisher sends such a message again only with proof that it is absent, and that takes a checkpoint. A leader gets 20 s for one that it inherits (`CheckpointSchedule`), and longer after an outage has made the timers back off.
One liar, at least, was no longer shunned for part of that time, so it may have sat on the partition for 40 to 60 s. The last acknowledgement followed four view changes, which fits.
`CheckpointSchedule` had just been changed for [NEW-CORE-32](bug-new-core-32.md) and [NEW-CORE-33](bug-new-core-33.md), but nothing points to those changes.

**What is left to try.** Script it: an idle partition whose next two leaders withhold the checkpoint, after an outage that has backed its timer off. Then see whether the back-off need apply to that wait.
