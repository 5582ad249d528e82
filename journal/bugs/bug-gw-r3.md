# GW-R3: with a short retention, a retry could be logged again

**How it showed.** By reading. With a retention below 15 minutes a run was forgotten about a minute after its ID expired, though a successor may have sent under it until then. A later retry passed for a new batch.

**Cause.** A run was forgotten as soon as the log could no longer prove its end, to spare its producer the wait of [GW-9](bug-gw-9.md).

**Fix.** Runs are kept for their full time. Before a gateway sends under an uncertain run in the second half of its ID's life, it notes in the handover log how far. Such a batch is never taken for a new one.
If no proof is left, it is answered `REQUEST_TIMED_OUT`.

**Test.** `SleeperInATrimmedPartitionTest#aBatchThatWasSentLateInTheLifeOfItsIdIsNotLoggedAgain`, on real processes.

**Cost.** One more write of the claim before such a batch. An entry of the handover log has 8 more bytes.

**Second reading.** By reading only: the note is certified before the batch is sent, a successor inherits it, and a run that has failed counts as late without end. Nothing was found.
