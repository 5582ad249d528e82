# NEW-PROGRESS-21: a leader that awaits the certificate of a decision is accused of being slow

It is a matter of speed only. The fix of [NEW-CORE-62](bug-new-core-62.md) causes it, and stays, because it keeps a revoked app's messages out.

**How it showed.** The simulator found it. Seed 14700261 with `--losses --rosters --expiring-ids --registers` breaks `LIARS_CANNOT_HARM_A_STANDING`.
The insurer had attested a batch of the governance log, which the storm then kept from its certificate for over 30 s. When the insurer came to lead a topic's partition, it refused every slice as `UNAVAILABLE`. Customs held one of them, and accused it 190 ms later.

**Cause.** A node that owes such a certificate takes no slices, but still tells its peers that it is fit to lead. The accusation is true, and moves its partitions to others. But the leader is honest, and can get a sentence of 20 s.

**What was weighed.** Such a node could say that it is unfit, as one with a full disk does. That was not built, since that would also change which members count as voters while the governance log needs their votes.

**The fix.** Heartbeats already said whether a node takes records, for operators. Such a node now says that it does not, and the others leave it in each partition that has work, with no accusation. It still counts as a voter,
and may still lead the governance log. If more than f say so, nobody is left for it, or liars that claim to have room would lead everything once the honest disks were full.

**Test.** `LeaderThatOwesADecisionTest#norAfterwards`. It scripts that story, since the seed has lost its meaning with later changes.
