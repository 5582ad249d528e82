# NEW-PROGRESS-17: after an outage that outlasted its ID, a message in an idle partition waited 100 s

Nothing was lost or doubled.

**How it showed.** The third check of the promises found it, on real processes: scenario `expiry`, seed 35849, on 006dbc91. Two members lied, and all nodes lost proposals for 12 s while every clock ran 600 s on.
A publisher whose IDs last five minutes then had slices under an expired ID in five idle partitions. Four were acknowledged under the new ID 33 to 42 s after the outage, and the fifth after 100 s.
The check allows 60 s, though promise 8 states no time. The same story in the simulator gave like waits: about 30 s in most partitions, and 112 s where liars led next.

**Cause.** The publisher sends such a message again only with proof that it is absent, and that takes a checkpoint. A leader had 20 s for one that it inherited, and the back-off of the partition's timer multiplied all of that.
So each leader that failed during the outage added 20 s to the wait for every later one, where it adds 1 s for a slice. An honest leader whose proposal was lost used that time up, and so did a liar.

**Fix.** Of a checkpoint's margin only the 3 s back off in which a new leader puts records first. The rest is for clocks, which an outage sets no further apart. The timeout that follows still backs off, so there is no ceiling.
And a checkpoint that has been wanted for a minute gets 10 s from every leader. The 20 s are for a chain that was dated ahead, and this one's tip is a minute old.

| Longest wait of seven idle partitions, simulated | Before | After |
|---|---|---|
| Outage of 12 s | 33 s | 18 s |
| The same, with two leaders in a row that withhold the checkpoint | 112 s | 69 s |
| Outage of 60 s | 143 s | 36 s |
| Outage of 300 s | 223 s | 55 s |

Each liar still gets its 10 s and the backed-off timers, so two in a row can take over a minute.

**Test.** `OutageLongerThanAnIdTest#timersThatHaveBackedOffDoNotPutTheProofOffForMinutes`, which fails without the fix.

**Cost.** During an outage, a partition that owes a checkpoint changes its leader more often.
