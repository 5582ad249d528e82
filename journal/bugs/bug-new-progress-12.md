# NEW-PROGRESS-12: a member that had missed a view change accused the former leader

**How it showed.** In seed 3300205 with `--politics` on 9eaaaac1, one honest member accused another 15 s after the last accident. With f liars that is enough to take a member's partitions away for 20 s.

**Cause.** The accuser had been cut off while an idle partition changed its leader. A replica learns of a view from a proposal or a certificate, and there had been none. It sent a slice to the former leader,
who passed it on. The new leader was slow, and the replica counted that delay against the former one.

**Fix.** A replica that is sent a slice for a partition that it does not lead reminds its peers of the view, if that view has no certificate yet. A delay does not count against a leader that has lately
said that its view is over. The replica complains early about that partition instead, as it does of a leader that owns up to strain. So a liar gains no time by saying it.

**Test.** `FormerLeaderTest`, which is that seed as a story. Without the fix 36 heartbeats accuse the former leader.

**Cost.** At most one reminder for each such partition in two answer times.

**Second reading.** By reading only. A leader that says its view is over gets what one gets that owns up to strain, and the partition's timer runs on. A liar could already bring about the same reminders, at the same pace, by asking for a past view. Nothing was found.
