# A Streams job that was refused copies secrets into a plain changelog once it is restarted (GW-1202)

**Who found it.** A model that tested the fix of KC-7 and had not written it.

**The promise.** X1 says that no member besides the readers learns an encrypted message. The guide to encryption says that the gateway refuses to copy one into a job's plain topics.

**How it showed.** A job had a store named `last-order`, whose changelog was plain. Its next version joined a table of an encrypted topic, and got `POLICY_VIOLATION` at its first write, as it should. It was then started again, unchanged. It ran, and the secret lay in the clear on the disks of all three other members.

**The control.** The job is not started again.

**Cause.** The new process had a new ID, and had no new record to fetch from the encrypted topic. It restored its table from that table's encrypted changelog. Kafka 4.4 calls that consumer `PROCESS-StateUpdater-1-restore-consumer`, and `PlainCopies.STREAMS_CLIENT` knows only `StreamThread` and `global-consumer`. So the process was never noted as a reader of secrets.

**Fix.** The gateway now recognises the consumer that restores a job's state too. See [KC-7](bug-kc-7.md).

**Test.** `PlainCopiesTest` failed without the fix.
