# The fifth reading of the safety core

A reader who had written none of it attacked the fixes of [the fourth reading](the-fourth-reading-of-the-core.md), and then read most of what that had left out. It held two members, their apps, leaked retired keys, clocks, crashes, old disks and the network.
It found no fork, no lost batch, no evidence against an honest member and no lasting halt. It found nothing that takes only changes of keys. The reading was short, and most of it is backed by no test.

## What was found

Each was shown by a test before it was fixed. All three are siblings that those fixes had missed. The second was also found by a reader of the library, and one commit names it NEW-CORE-24.

| Bug | What went wrong | It takes | State |
|---|---|---|---|
| [NEW-CORE-23](../bugs/bug-new-core-23.md) | `enact` stored a lock with a forged view. | One recovery, enacted late, and three leaked keys | fixed |
| [NEW-CLIENT-21](../bugs/bug-new-client-21.md) | The library took a lost governance log for the new one. | A loss of governance, three leaked keys | fixed |
| [NEW-CORE-25](../bugs/bug-new-core-25.md) | A subscriber stopped with a false `DIVERGED`. | One recovery, three leaked keys | fixed |

One suspicion was tested and proved false: a made-up anchor far ahead does not halt a partition. See [NEW-CORE-12](../bugs/bug-new-core-12.md).

One was left untested, because it breaks the [fourth assumption](../../docs/reference/protocol.md#what-this-assumes). Whoever holds a quorum of an epoch's node keys can put the true enactment in a batch of another height, and certify that.
A verifier that is still in that epoch, and hears the thieves first, then has the right keys with a wrong height for the change. By reading, it keeps that proof, passes it on, and refuses the true batches between the two heights.

## What was read

The fixes of NEW-CORE-10 to 15 and 18 to 21, each of whose pages now says what was tried, with `Partition`, `Certification`, `ViewChanges`, `Ordering`, `Amnesia`, `Chain`, `Sequences`, `Inspector`, `CatchUp`, `StripeFetcher`, `LockExchange` and `consensus.recovery`.
Also the fixes of [NEW-DISKS-20](../bugs/bug-new-disks-20.md) and [NEW-SIM-10](../bugs/bug-new-sim-10.md).

Of what the fourth reading left out, these were read once, and nothing was found:

- tags, `SliceAuthenticator` and `KnownApps`;
- in the intake, `Requests`, `Proposer` and `RequestTimers`;
- the catalog, with motions, votes, enactments, the creation of topics, rights, revocations and shares;
- the checks of receipts, exports and evidence, and `ChainAudit`;
- `ByteReader`, and the decoders of batches, slices, records and paths;
- in the transport, identity claims, the greeting and `RosterSync`;
- in the JavaScript verifier, certificates, changes of the roster, receipts, exports, placements, signatures and trees.

## What was not read

The pacemaker and the rest of `consensus.health`, rate quotas and relay windows, the decoders of peers' and clients' messages, the store, the transport's framing, TLS and budgets, and the JavaScript verifier's evidence, roster file and reader.
No fresh simulator seed and no test on real processes was run, and the model still knows nothing of anchors.
