# GW-403: a standby sent a client back to a frozen holder

**Found.** A model that worked on the gateway found it by reading, after `GatewayHandoverTest`'s quiet Java producer had once missed its deadline on a crowded machine. That run left no log, so this is its likely cause and not a proven one. To stall the producer just after its timeout did not bring the failure about in three tries.

**Cause.** If a holder answers a question while probes get no answer, the standby takes it for one that runs behind a firewall. Slow probes are enough for that. No failed probe counts afterwards, so a freeze went unseen. The standby then named the holder to the first client that asked, which waited there for a second timeout.

**Fix.** Such a standby first asks the holder through the exchange, unless that has answered within 5 s, and takes over after 1.5 s of silence.

**Cost.** A client that asks such a standby can wait for one question and its answer.

**Test.** `TopicsAsToldTest.aStandbyWhoseProbesHaveNotGotThroughDoesNotSendAClientBackToAFrozenHolder`.
