# The fourth reading of the safety core

A reader who had written none of it read the core against [protocol.md](../../docs/reference/protocol.md), holding two members, their apps, leaked retired keys, crashes, old disks and the network.
Each bug below was shown by a test before it was fixed. Nothing was found that needs neither a recovery nor three leaked keys.

## What was found

| Bug | What went wrong | It takes | State |
|---|---|---|---|
| [NEW-CORE-11](../bugs/bug-new-core-11.md) | An honest node certified a lost batch. | Two recoveries, three leaked keys | fixed |
| [NEW-CORE-13](../bugs/bug-new-core-13.md) | The same, below a made-up base. | Two recoveries, one leaked key | fixed |
| [NEW-CORE-14](../bugs/bug-new-core-14.md) | A subscriber delivered a lost batch. | One recovery | fixed |
| [NEW-CORE-18](../bugs/bug-new-core-18.md) | A plan dropped an honest member's lock. | One recovery, one changed key | fixed |
| [NEW-CORE-12](../bugs/bug-new-core-12.md) | A member prepared a rival of a committed batch. | Three leaked keys | fixed |
| [NEW-CORE-19](../bugs/bug-new-core-19.md) | A plan hid a loss that a receipt proved. | One recovery, one leaked key | fixed |
| [NEW-CORE-15](../bugs/bug-new-core-15.md) | A subscriber stopped with a false `DIVERGED`. | Two recoveries | fixed |
| [NEW-CORE-10](../bugs/bug-new-core-10.md) | No node would have held a base. | Two recoveries, three leaked keys | fixed |
| [NEW-CORE-20](../bugs/bug-new-core-20.md) | A plan lost the roster's last change. | Two recoveries | fixed |
| [NEW-CORE-21](../bugs/bug-new-core-21.md) | A liar spoiled each rebuilding of a following node. | A loss of governance | fixed |
| [NEW-CORE-22](../bugs/bug-new-core-22.md) | A following node takes no more decisions. | A loss of governance | fixed |
| [NEW-CORE-16](../bugs/bug-new-core-16.md) | A partition gets no checkpoint. | The loss of a trim | fixed |
| [NEW-CORE-17](../bugs/bug-new-core-17.md) | A credential is barred by chance. | The loss of a revocation | open beyond 16 credentials |

The third reading's two suspicions were both true, as NEW-CORE-10 and NEW-CORE-11. Doubting every base lock with a retired key would not have closed the second, because the base can be a certificate.

Most of these have one root. After a loss, a lower certificate is taken for an ancestor of the base on its rank alone, with no hash to show it, and each rule on ranks has had exceptions. The next reader should start there.

## What was read

All of `consensus.recovery`. In `consensus.core`: `Partition`, `Core`, `Ordering`, `Certification`, `ViewChanges`, `Amnesia`, `Recoveries`, `Epochs`, `BatchRules`, `Checkpoints`, `Partitions`, `GroupCommit`, `GovernanceFollower`,
`SharedHeight` and the rounds. Also `Chain`, `Sequences`, `LogSummary`, `Inspector`, `CatchUp`, `LockExchange`, `GovernanceFetcher` and `EvidenceFinder`. In the ledger: `Verifier`, `SignatureChecks`, `ProofCache`, `SeatHistory`,
`EpochProof`, `Enactment`, `Placements`, `Provenance` and `KeptHead`. In the library, `Cursor` and what it asks about recoveries. In the node, the recovery's folder and commands.

By reading only, nothing was found in these: the proofs of Lemmas 1 and 2 against `Partition`, rejoining with a certificate whose view is forged, a new view from a base below a recovery's, and the fix of [NEW-SIM-1](../bugs/bug-new-sim-1.md).

## What was not read

Tags and `SliceAuthenticator`, the intake and most of the timers, the catalog's rules for motions, rights and shares, receipts' and exports' own checks, the decoders, the store but for its rules on locks, jumps and repair, the transport, and the JavaScript verifier.
The model was not extended, and knows nothing of anchors.
