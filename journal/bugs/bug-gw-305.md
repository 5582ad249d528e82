# GW-305: after a gateway's restart, one refused record stops an idempotent producer for over a minute (open)

**Who found it.** A model that tested the gateway on real processes and had not written it.

**How it showed.** With a round trip of 100 ms to the members, a Java producer that had raised its epoch waited for 79 and 107 s. Nothing was lost.

**Cause.** A gateway that has inherited a run assumes batches of 32 MiB, so `EarlierEpoch` probes up to 326 slices, one after another.

**Not fixed.** It was proposed to stop once the slices' sizes show five batches. But a slice's proof has its count of records and no size, and one record can fill a slice. A fix must read the slices in one range, which takes the right to read, or store the largest batch with the run. Neither was tried.

**A lead that is no bug.** `PlainPublisher.onFenced` never resets `isAskingWhy` after a failed write. By reading, that write fails only through `HandoverLog.fail`, when the claim is lost or the app is revoked. Both are final, and the publisher is not used again.
