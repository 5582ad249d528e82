# Two stalls of a rejoin

A member that has lost its disk votes in a partition again only after a view change there, which the others *plan*: they ask for the next view with the same leader, and blame nobody. Random seeds found two
ways in which that never came about, or only after minutes. In both the partition was idle. A waiting slice would have ended either stall within a timeout, so publishing was not at risk, but the group had one voter fewer.

## A checkpoint that was due, but not yet owed

No change is planned while work waits that a leader has been blamed for, or two liars could hand a partition back and forth. A checkpoint counted as such work from the moment at which it was due.
In the seed, one had been due for a moment when the leader was replaced over a slice. The next leader got stuck on a slice with a bad signature, and could neither renew its view nor propose the checkpoint.
Only the checkpoint's timer could end that, and under a long retention its margin is 123 s.

| Option | Outcome |
|---|---|
| A checkpoint never holds up a plan | Two liars put it off for ever. `WithheldCheckpointTest` shows that. |
| Complain where a plan is not allowed | Not built. A liar that pretends to rejoin could end each view before its leader, which puts records first for 3 s, gets to the checkpoint. |
| **It counts only if its margin was over at the blame** | Liars gain one margin, once. |

A checkpoint that really is overdue still holds up a rejoin, for one margin under each lying leader.

## Three wishes, and no three alike

Exactly a quorum remembered its votes. Two members were in view 2 and planned view 9. Two had entered view 2 without seeing it start, and complained, asking for view 3. The fifth was still in view 0, and asked for view 2.
Nobody joins fewer than f + 1, so that lasted for ever. The fifth would have made the difference, but nobody told it where the others were: an ask for the present view gets no reminder, because it may be one.

| Option | Outcome |
|---|---|
| Complain when a plan gets nowhere | Not built. A liar could send its `Rejoin` to one member only, and so depose an honest leader. |
| Answer every ask for the present view | Not built. On slow links reminders would answer each other for ever. Nor does it reach a member that is behind and plans a view of its own. |
| **Remind while one's own plan gets nowhere** | It ends with the plan. `InterruptedViewChangeTest` has three such splits, and each lasted beyond a minute without it. |
