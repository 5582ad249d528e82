# NEW-PROGRESS-14: liars could have a leader accused by keeping a new topic from it

**How it showed.** The simulator found it. On 3e3eefa7, seeds 8100041 and 8102281 broke `LIARS_CANNOT_HARM_A_STANDING`. With f liars, one honest accuser takes a member's partitions away for 20 s. Nothing is lost.

**Cause.** It was the same in both. Liars kept the checkpoint that placed a new topic from an honest member, and then answered none of its queries, which holds it up for a second each.
A client published to a partition that this member was to lead. The member did not know the partition, so it could neither propose the slice nor own up to it, and the slice's home counted the wait against it.

**Fix.** A late slice does not count against its leader if it could not be logged at the governance height that the leader has announced (`Requests.isAheadOfItsLeader`). That covers a new topic, right, budget of publisher IDs or authority key.
It counts again once the leader has announced that ([NEW-PROGRESS-16](bug-new-progress-16.md)). The excuse also ends 10 s after this node learned of the decision, when a leader must have it anyway. So a lying leader gains nothing for other slices, whatever height it announces.

**Test.** `UninformedLeaderTest`, for one and for ten partitions of a new topic and for a new right. Those three fail without the fix. Its last test has the leader lie. Both seeds pass on 3e3eefa7 with this change.

**Not covered.** A node does not work out what a rate or a share of the disks was at an earlier height. So by reading, a slice that only a limit raised in the last seconds allows still counts.

**Cost.** A leader that is slow with the first slices of a new topic, and has not announced it, is replaced there after 1 s, and not after 0.2 s.
