# No cycles between packages, and one rate limiter

## The rule for packages and names

All six packages of `storage` formed one cycle, as did two of `ledger`, and others in `consensus`, `node`, `faults` and `bench`. More than
seventy class names were each used twice or more. The only test of the layout ran in the last but one module, after all else was built.

| Option | Why not, or why |
|---|---|
| An ArchUnit test in every module, from a shared test jar | Sixteen small classes and dependencies, and a new module can forget its own. No module sees the names of all the others. |
| ArchUnit in `acceptance`, as before | It needs every module compiled, and it does not see test classes. |
| One test that parses the sources with the JDK's compiler (chosen) | It needs no other module, so it is the first of the build. It takes about 2 seconds, and sees tests and constants too. |

The sources show only the types that a file names. That is enough to find every cycle: a type that a file uses without naming it
came from a signature in some other file, which names it, so the dependency already follows from those that are seen. Tests may use any
package. An import that serves only a link in a comment counts, so such a link spells out the full name.

**`storage`** needed only moves. Four small types in its top package were used from below, and the journal's writer now takes its four
sizes and not all of the store's options.

**In `ledger`,** `proof` and `governance` used each other. The first plan was to put governance below proofs, by taking the proving of placements
out of the catalog. But the client hands a catalog to its callbacks and may replace it in between, so a separate prover would have had to travel
with it everywhere. So governance lies above: `proof` knows only certificates, and `trust`, above both, follows the roster's changes
and proves topics. The price is that a placement is checked by `PlacementProof.verify` and not in `Verifier`.

## One rate limiter

Eight classes each kept an allowance that grows with time. Seven now use `TokenBucket`, whose whole state is the time at which it will be full again.

| User | Its tokens |
|---|---|
| Proposals, relays, envelopes, writes to clients, and others that used the old `Pacer` | Events, on one beat |
| `RateQuotas`, `CatchUpThrottle`, `BacklogThrottle`, `BaselineRate` | The time that bytes take at the allowed rate |
| `PartitionTimes` | Time, ten seconds for each early renewal of a view |
| `DiskBudget` | Bytes. Its clock is what the disk could have written, since the rate depends on the journal. |

The state is a `double`. At 100 MB a second a message of 50 bytes costs half a microsecond, so whole microseconds would have let small messages
through free. The fingerprints of 100 simulated seeds did not change. Rounding can still move a decision by a microsecond.

**`GovernanceShares` keeps its own arithmetic.** It looks like the eighth bucket, but it decides which batches of the governance log are valid,
so every node and client must get the same result to the last bit, for ever. A change made for the sake of pacing must not be able to alter that.

No library was tried or timed. Guava's and Resilience4j's limiters read the system clock. Bucket4j accepts a clock of ours, but has no
shared beat, and a rate that changes at every call would mean a new configuration each time. It would also be a new dependency of every client.

## Collections

A partition's held batches in the store were a hand-linked list, with one path for the usual pipeline and another for rivals. They are now an
`ArrayList` in order of height, with one path. That costs two more objects for each partition, and a small set whenever a certificate leaves
batches above it. The store's model test, which cuts the power at every step, passes unchanged. It was not timed by itself.

`SendQueue` in the transport keeps its arrays. It groups one turn's frames by connection, which no library's queue does.

## A word with two meanings

The store called its own housekeeping a checkpoint, as databases do, and `StoreState` used the word for both that and the certified batch within
a few lines. The housekeeping is now an *archive pass*. The first choice, *flush*, turned out to be the metrics' word for a group commit.
Older pages of this journal use the old word, and call admission control *the door*.
