# NEW-CORE-1: in a following group, a restored backup made another member vote twice

**How it showed.** In a test, written after reading the fix of [KN-3](bug-kn-3.md). With two liars, one member went back to a backup and later another lost its disk. The second then prepared two batches
for one view and height. That is evidence against it, and by reading the two liars can make a fork of it.

**Cause.** A node speaks in a new partition on its peers' word that they have its placement, and the proof needs each of them to get it back after a loss. But that word is in heartbeats, and only an envelope can show
a node that its disk is old. A peer that had cast no vote since its backup was told nothing, and said that it remembered everything. So did one that had never voted, and lost its whole disk.

**Fix.** A node of a following group confirms its peers' heartbeats only once it has signed an envelope since it stored its governance height (`GovernanceFollower.ensureHeightSigned`). The envelope holds only the counter if there is
nothing else to say, as before a leader's first proposal. It is not signed before the survey.

**Test.** `ForgottenPlacementTest#aPeerThatWentBackToABackupIsNoWitness`, which failed before the fix. The planted bug `governance-height-unsigned` is the old rule.

**Cost.** In a following group, one more envelope at each start and for each range of the governance log. The latter needs no sync of its own.

**Second reading.** By reading, no fault was found. If that envelope reaches none of the peers that the node later surveys, the loss goes unnoticed, like any other whose last envelope they lack.
