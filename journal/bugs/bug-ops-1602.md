# OPS-1602: a change of the seal made a sound store count as damaged

**Found by** a model that tested the operator's tools and had not written them, on real processes with four members.

**How it showed.** Nodes ran with `formerSeal` for longer than the longest retention, as the guide said, and then without it. They logged that the object of decisions and the governance log's ranges were damaged, and `cold_faults_total` rose.

**Cause.** Those objects, the stored trim points and the notes of rescues never expire. A node wrote them again only if it could not open them, and the former seal opened them.

**Fix.** At the end of the audit's first round after a start, a node with a former seal writes each such object anew under the present one. If that fails, the next round tries again. The guide asks for two rounds.

**Cost.** While `formerSeal` is set, each start costs one more listing and a read for each partition.

**Test.** `ColdFolderTest#whatNeverExpiresIsSealedAnewWhileTheFormerSealIsKnown`.
