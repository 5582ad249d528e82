# NEW-KAFKA-16: after a recovery with a loss, a gateway held its idempotent producers up without a word

**How it showed.** On real processes, [with Kafka's clients](kafka-clients-through-faults.md), and again after the fix of [NEW-CLIENT-8](bug-new-client-8.md). All members went back to backups that lacked the last write of the gateway's claim.
Over a minute after the recovery the gateway was still running, and had logged nothing.

**Cause.** It wrote its claim under the number after its last certified write. The members refused that as a gap, and it tried again for ever. Every new run waits for such a write.

**Fix.** When a quorum shows fewer writes than it had certified, and refuses the next as a gap, the gateway gives the claim up and says why. It does not go on from what was kept, because its runs and tables are ahead of the log too.
A gateway for one app exits. One with several users drops that app, and claims it again at the next login.

**What it does not cover.** A gateway learns of the loss only when it next writes its claim. If the claim was kept and only messages were lost, then by reading the producers that follow those get errors, and the gateway goes on.
The [recovery guide](../docs/guides/recovery.md#what-can-be-lost) still says to restart both.

**Test.** `GatewayAfterALossTest`, on real processes.

**Cost.** None without a recovery.
