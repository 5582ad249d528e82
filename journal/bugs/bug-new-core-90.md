# NEW-CORE-90: one made-up recovery kept a wiped node from rejoining for good

**Found by.** The simulator: seed 5 with `--rosters` and two groups broke `PROGRESS`.

**How it showed.** A node of group 1 had lost votes. It had rejoined every partition, but still abstained 180 s after the two liars had stopped lying.

**Cause.** It does not count a peer that states a recovery which it does not know. It kept each peer's highest such word until its own next start, and never asked again.

**Fix.** A peer's last survey counts, and a node that has forgotten votes asks such a peer again with every 64th heartbeat. That is safe, because the network could as well have lost the earlier survey.

**Test.** `RetractedRecoveryTest`.
