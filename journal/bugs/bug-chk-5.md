# CHK-5: an ID that the app dates from the true time is refused in a partition that was dated ahead

This is open, and no fix is possible that keeps P4. The default publisher's part of it was [KN-6](bug-kn-6.md).

**How it shows.** A quorum's clocks date one batch a day ahead. For that day, a job that calls `withId` with an expiry half an hour from the true time gets a proven `ID_EXPIRED` in that partition.

**Why no fix is possible.** The app gives only an instance and an expiry, and every process that gives the same two must be the same publisher. One checkpoint dated after the expiry proves that nothing more is logged under that ID, and `ID_EXPIRED` tells the app that it may send the message under another.
A process whose clock is ahead with the members' cannot tell that day from a true one, so it must be given that answer. When the clocks are right again, a second run of the job cannot know whether the first has acted on it. Each way of letting the second run publish then doubles the message:

- The partition's time could fall again, or the partition could take the ID by the members' clocks. Its row may be gone by then, so a liar could also replay every slice of it.
- The library could map the ID to one that is dated from the partition's time, the same for every run. The copy that the first run sent is under neither.

An option that takes a life in place of a date would be another kind of ID, which the default publisher already has. It would not help a caller of `withId`.

**What the app can do.** Nothing is lost or left unanswered. The error gives the certified time, from which to date the next ID.

**Tests.** `ClocksSetBackTest#aJobThatDatesItsOwnIdResumesOnceTheClocksAreRight` is marked as a known bug. `aJobThatIsRunAgainAfterItsMessageWasSentOnThatProofDoesNotDoubleIt` is the story above, and would fail under any change that made the first pass.

**Proposals, which are fixed.** The commands and the library dated a proposal by the members' clocks, and the governance log judges it by its own time. After the nodes' clocks had been 30 days ahead for one decision, `tally credential revoke` ended with "expired" on four real nodes, and `proposal list --open` showed a proposal that could no longer pass.
Both now go by the later of the two times, from `Catalog.dateBy`. The cost is that such a proposal stays open for longer, by as much as the log is ahead. No proposal that can pass there could do otherwise. All three tests of `ProposalsAfterClocksRanAheadTest` fail without that.

**Looked at again.** Nor can the cause be prevented. A day of wrong clocks looks to every member just like a day that has passed, and a partition that refused to move its time that far could never resume after a long outage.
