# Walling the safety core

## The problem

The replica was 70 classes in one package. They shared a mutable `Context`, through which any of them could reach any other. Whether a leader
might propose was a flag that seven classes wrote. To be sure that a timer could not cause a second vote, an auditor had to read all of it.
The replica also checked none of its own invariants, so a bug in it would have been signed and sent.

## The wall

`core` holds ordering, locks, view changes, checkpoints, amnesia and epochs. The heuristics change it only through `Core`, whose commands are
safe whenever they are given. It reaches them through three interfaces:

| Interface | Methods | What a wrong answer costs |
|---|---|---|
| `Vetoes` | 5 | Time. An answer can only withhold a vote. |
| `CoreListener` | 13 | Time. It returns nothing. |
| `PeerStatus` | 4 | Safety. It repeats what heartbeats have said, and P7 and the rule for retired keys rely on that. |

So an auditor of safety reads `core`, `rules`, `inspect` and `durable`, and of the heuristics only what answers `PeerStatus`.

| Question | Options | Choice |
|---|---|---|
| How does the core tell the heuristics? | A list of events that they drain later, or a listener. | A listener. A new view must restart its timers before the next statement of the same envelope is counted. Events that wait would have changed that order, and with it the fingerprints that show that nothing else changed. |
| Where do the heuristics keep their state for a partition? | In `Partition`, in maps by ID, or in lists by the partition's place. | Lists (`PerPartition`). The core then holds no timer, and a look-up hashes nothing. |
| Is counting the asks for a view a heuristic? | It looks like one, since entering a later view is safe in PBFT. | It is in the core. Rejoining after amnesia assumes that a quorum has asked for any view that a node has entered. When to ask is the `Pacemaker`'s business, and so is how soon asks lapse. |
| Who builds a batch? | The core, or `intake`. | `intake`. The core checks that a proposal is the only one for its view and height, and then judges the batch as it would a peer's. |

## States and transitions

Three flags (started, may propose, and a time of entry that doubled as "entered since the restart") became one stage with four values: `RESUMED`, `ENTERED`,
`STARTED` and `LEADING`. A table at the top of `Partition` lists the transitions. Each vote is cast by the transition that journals it, and `CoreWallTest` fails
if any other class votes. Amnesia and the wait for a recovery's base stay two private flags, because either can hold in any stage.

## Invariants that no peer can break

A check that a peer could trigger would let one liar stop every honest node. So each check is about the replica alone, and holds however many members lie.
Two tempting ones are left out for that reason. "A leader's next height is above its last" fails if more than f members certify a rival chain, which moves its tip
back. "The lock's view is not above the present view" can fail after an import of a recovery that was cut short.

The first failure is remembered, and each later flush or proposal throws it again. A host that swallowed the exception would still get nothing signed.

- `InvariantsTest` makes 23 wrong transitions, and finds nothing signed after any. It does not reach three checks: that the lock covers a COMMIT, that a jump to a trim point goes upwards, and that retired keys are forgotten before a proposal.
- Four planted bugs now trip a check before the simulator can see their effect: `commit-in-an-old-view`, `attest-on-the-liars-word`, `leader-ignores-a-lock` and `short-new-lock`.
  Their files switch the checks off, so that they go on testing the simulator.
- With the checks on, seeds 1 to 3,000 passed, with their liars and mutated messages: 28.7 simulated hours.

## What it cost, and what it found

300 seeds, of which 100 had changes of rights and keys and 40 of those two groups, kept their fingerprints through the split.

The first draft of `core` had 4,183 lines. Sequence numbers, rights and the counts of bytes know nothing of votes, so they went to `rules`, behind the same wall. That left
about 3,400 lines with comments and blank lines, or 3,700 with imports. The module grew by about 1,400 lines. We had hoped that it would shrink, but what a class once
reached through the context it now imports, declares and is given. The cost on the replica's thread was not measured here: each look at a partition's timers or waiting slices takes one more step through a list.

One of those seeds failed, before the split as well as after: 33, with two groups, politics and rosters. A follower had refused batches because their leader's account of uncertified bytes was full. The account
emptied a few milliseconds later, but the follower looked at a refused batch only when its partition changed, and nothing did until the honest leader had been timed out of eight partitions and accused.
The veto had a release, and nobody noticed it. `UncertifiedBytes` now has those partitions looked at again once there is room. That changed 24 of the 300 fingerprints.

## What the count left out

The limit was later set to 13,000 lines, a sixth above a list of packages and classes that had been made by reading. That list lacked six classes with 969 lines, which hand the core
a peer's ranges, locks, proposals or nonces, or a summary made from them. The core believes those inputs. `CoreWallTest` now finds their direct callers by itself.
The limit rose by those lines and a sixth of them, to 14,130. The count still covers only `broker/consensus`. Safety also rests on the ledger's verifier and catalog, and on the journal.
