# NEW-KAFKA-23: a gateway that stopped after a loss left its successor to log a retry again

**How it showed.** A developer of the gateway found it while attacking the fix of [NEW-KAFKA-16](bug-new-kafka-16.md), on real processes in two groups. The group with the claim went back to its backups, and the group with the topic lost nothing.
The gateway stopped, as it should. The next one logged a retry of a batch a second time.

**Cause.** The batch's run was lost with the claim's last writes, so the retry passed for a new batch. The gateway that stopped knew every run, and took them with it.

**Fix.** Before it stops, it writes its claim once more on top of what was kept, with its runs. If whole pages of the handover log are lost, it restates all runs.
It writes nothing if a successor has written since the recovery.

**Sibling.** A gateway that does not live to see the recovery: [NEW-KAFKA-24](bug-new-kafka-24.md).

**Tests.** `LostRunsTest#aGatewayStoresItsRunsAgainBeforeItStops`, which fails without the fix. `HandoverLogTest` and `StoredRunsTest` have the lost pages.

**Cost.** The gateway stops one write later, and waits at most 60 s for that.
