# CI-203: a test's bare client waited for ever at a node that had stepped down

**Found by** the full checks.

**How it showed.** In one full check on a crowded machine, `LocalExchangeTest#aNearlyFullDiskRefusesPublishesAndRecoversWhenThereIsRoom` got no answer to its first publish, before any fault. The node had said that it was current, catching up, and current again.

**Cause.** The test was wrong. A node that is catching up says nothing about the log (P7), so it does not acknowledge what is certified meanwhile. The library sends its slices again on that news. `TestApp` did so only after a refusal.
This was read from the three messages and from `Shard.onTurn`. The failure was not brought about a second time.

**Fix.** `TestApp` sends again on that news too, within the same minute as before. The client protocol now states the rule.
