# The seventh promise check

This ran [the harness](../../testing/promise-check/README.md), unchanged, after waves, the joint view change, the store's new layout and the client's start on one connection. Whoever ran it had read that code, and wrote none of it but [the last fix to recoveries](../proving-a-recovery.md), which only the last two runs have.

**No run lost, doubled, altered or reordered an acknowledged message, but for those that `loss` gives up on purpose. Two runs failed with the known issue NEW-KAFKA-70.**

It is not a whole check. It has no scenario yet for encrypted topics, a cluster of gateways or a rolling upgrade. Two runs went side by side on eight cores each, which builds partly shared, so the waits say little about speed.

## The runs

Every run is listed, and none was repeated. The wait is the longest for an acknowledgement while progress was promised.

| Commit | Scenario | Seed | Acknowledged | Wait | Nodes killed | Verdict |
|---|---|---|---|---|---|---|
| 9ccd9f35 | `liars` | 17239 | 198,634 | 27 s | 17 | Held |
| 9ccd9f35 | `disks` | 17239 | 262,597 | 21 s | 26 | Held |
| 9ccd9f35 | `recovery` | 17239 | 123,582 | 18 s | 24 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=617`, as in earlier checks of NEW-KAFKA-70 |
| 9ccd9f35 | `crashes` | 17239 | 171,081 | 19 s | 35 | Held |
| 9ccd9f35 | `governs` | 17239 | 79,251 | 14 s | 9 | Held. `smuggle` did not fire |
| 9ccd9f35 | `hiccups` | 17239 | 145,558 | 4 s |  | Held |
| 9ccd9f35 | `wander` | 17239 | 113,385 | 14 s | 37 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=107`, just after a recovery and with the error of NEW-KAFKA-70 |
| 9ccd9f35 | `loss` | 17239 | 7,890 | 6 s | 14 | Held |
| 9ccd9f35 | `blackout` | 17239 | 25,115 |  | 28 | Held |
| 9ccd9f35 | `network` | 17239 | 186,591 | 3 s |  | Held |
| 2f28ae75 | `loss` | 20760 | 7,392 | 5 s | 14 | Held |
| 2f28ae75 | `blackout` | 20760 | 25,628 |  | 28 | Held |

## Seeds

Of the mixed seeds 552100000 to 552100399, two failed on the same code. Both were errors of the simulator: [a proposal that raced its key](a-proposal-that-raced-its-key.md), and [an audit of outdated keys](../encrypted-topics.md#in-the-simulator).
On 2f28ae75 the mixed seeds 663200000 to 663200299 all passed.
