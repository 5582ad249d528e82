# NEW-CORE-92: a false governance height outlasted its liar

**Found by.** A model that read the fix of [NEW-CORE-91](bug-new-core-91.md) and had not written it.

**How it showed.** In a following group, a peer once overstated its governance height. The others asked it for those batches until it restarted, and a rebuilt node would not have counted it towards its rejoining.

**Cause.** `Peer.governanceHeight` only rose, and such a group keeps no claim for that log which could go stale.

**Fix.** A survey replaces the height, and a peer that seems ahead is surveyed again every 64 heartbeats.

**Cost.** Those surveys.

**Test.** `RetractedHeightTest`, in group 1.
