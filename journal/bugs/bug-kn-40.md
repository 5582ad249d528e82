# KN-40, REV-312: a node that had stepped down answered no read and no question

**Found by** models that read the code. A test of the gateway had met it, and its rig was made to wait through the refusal.

**How it showed.** A client that may use only that member got `UNAVAILABLE`, against P5. Beside two liars that answered no client, no quorum could confirm a partition's end.

**Cause.** To send its clients away, such a node told them that it was catching up. That standing also means that it lacks what its peers have, and must be silent (P7).

**Fix.** A node that has caught up by its heights and has only stepped down serves its clients as one that is cut off. It takes no publish, and answers all else. Its answers count towards a quorum, and are marked as possibly stale where it is the only source.
From level 5 `StandingIs` has a bit for that, so a client leaves at once, and names the true cause. `GatewayRig` no longer waits.

**Options.** A fourth `Standing` was the first idea. But that type is also in signed reports, which a node relays to clients, so a liar could have made an honest node send the previous library what it cannot read. It would also have left that library without the reads.

**Cost and limits.** Its subscribers are served until another member has taken them over, so it sheds that load a little later. The previous release's library calls such a member cut off. The rule that a needed node sheds only above 100 slices a second is unchanged.

**Test.** `SteppedDownMemberTest`.
