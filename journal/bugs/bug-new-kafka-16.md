# NEW-KAFKA-16: after a recovery with a loss, a gateway held its idempotent producers up without a word

**How it showed.** On real processes, [with Kafka's clients](../checks/kafka-clients-through-faults.md), and again after the fix of [NEW-CLIENT-8](bug-new-client-8.md). All members went back to backups that lacked the last write of the gateway's claim.
Over a minute after the recovery the gateway was still running, and had logged nothing.

**Cause.** It wrote its claim under the number after its last certified write. The members refused that as a gap, and it tried again for ever. Every new run waits for such a write.

**Fix.** When a quorum shows fewer writes than it had certified, and refuses the next as a gap, the gateway gives the claim up and says why. It does not go on from what was kept, because its runs and tables are ahead of the log too.
A gateway for one app exits. One with several users drops that app, and claims it again at the next login.

**What it did not cover.** A gateway whose claim was kept, and one whose successor had made up for the lost writes. See [NEW-KAFKA-19](bug-new-kafka-19.md).

**Test.** `GatewayAfterALossTest`, on real processes.

**Cost.** None without a recovery.
