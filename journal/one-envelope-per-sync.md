# One envelope per sync

**Problem.** At peak a batch holds about one message, and seven leaders each propose up to 1,000 bundles a second. With a
signature per vote, a bundle costs each node two signatures and eight checks: 2 × 12 + 8 × 48 = 408 µs by the starting
design's figures, or 2.9 cores per node at that rate. The format of a certificate is also the hardest thing to change
later, because receipts outlive the code.

**Options.** These are arithmetic from those figures, not measurements of two builds.

| | Signature work per node | Extra bytes per certificate |
|---|---|---|
| A signature per vote | grows with leaders × bundles | none |
| One signed tree of all that a node says after a sync | 12 + 6 × 48 = 300 µs per sync, whatever the load | five paths of 0 to 5 hashes |
| MACs on PREPARE, as in the later PBFT paper | attestations only | none, but view changes need its P and Q sets |

**Choice.** The signed tree. An envelope with one statement *is* a signature per vote, so the format allows both and they
can still be measured against each other. It also gave two things that were not planned:

- View-change reports and the rollback counter became statements too. A `NewView` for one partition is then five short
  paths, and need not carry five whole messages about hundreds of other partitions.
- "Persist before send" is one method, `EnvelopeSigner.syncAndSign`, since nothing else can produce a signature.

COMMIT is signed although it need not be. It costs nothing more, and lets any phase's quorum serve as a lock.

**The proposal is not signed, and is not the leader's PREPARE.** This departs from the starting design. A proposal that
is a vote must wait for the leader's sync: four syncs in a row on the way to a certificate, not three. The price is that a
restarted leader may have forgotten a proposal, so it must renew its view before it proposes again. The first message to
each partition after its leader's restart waits for that view change.

**Cost.** Acknowledgements and deliveries carry the envelope paths. Attestations go last in the envelope, where RFC 6962
paths are shortest. Giving them a subtree of their own would shorten them more, and has not been tried.
