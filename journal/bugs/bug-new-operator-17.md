# NEW-OPERATOR-17: a following group on a lost branch of the governance log went on under its old rules

**How it showed.** A tester of the tools found it, on real processes, together with [NEW-OPERATOR-16](bug-new-operator-16.md). A recovery of group 0 with `--without-other-groups` had lost a decision that group 1 held.
An app that was revoked after the recovery then had a message logged and acknowledged in group 1.

**Cause.** A node cannot leave a branch of the governance log, and nothing stopped it from voting under that branch's rules.

**Fix.** Once f + 1 members' nodes in the parent group have shown a node a rival of its copy, from a recovery that the copy does not state, it prepares no new records and refuses slices as `UNAVAILABLE` (`LostGovernance`).
It still changes views and makes checkpoints, so its peers can be rebuilt one at a time. This only withholds votes, and f liars cannot bring it about.
The tester's script then showed that `tally status` exited 0 for the halted group, so such a node also tells operators and peers that it cannot vote.

**Siblings,** which the developer found by reading, and tests then showed.

- A parent said nothing until its log was the longer one. Until then it even returned stamps, so the group also trimmed by a retention that had been lengthened since, which lost confirmed messages.
  A question now names the recovery that the asker's copy states. A child that has passed a later recovery's height gets that checkpoint, and no stamp (`GovernanceBranch`).
- The groups below such a group never heard of the loss. A node that has found its copy lost now gives its children the rival, and nothing else.

**What remains.** A group that cannot hear its parent learns none of this ([NEW-CORE-40](bug-new-core-40.md)). A restart made a node forget it, until [NEW-CORE-64](bug-new-core-64.md). The tester also saw rebuilt nodes fail to rejoin, which is now [NEW-CORE-60](bug-new-core-60.md).

**Tests.** `FollowerOnALostBranchTest`: a lost branch that is shorter, as long and longer, a leader that ignores the loss, a group two steps down, and a retention. Three more cases show that a sound node goes on, that two parents stop nobody, and that a rebuild ends the halt.

**Cost.** Such a group logs no message from the recovery until a quorum of its nodes is rebuilt. If the kept log is the shorter one, the members must first make it as long as the lost one. The question between groups is 4 bytes longer. Nothing on disk has changed.
