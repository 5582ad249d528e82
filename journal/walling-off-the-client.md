# Walling off what the client believes

**Problem.** The client's engine was one package of 50 classes that shared a mutable context. Any of them could reach the verifier, a
partition's queue or a cursor's head. Some proofs were checked in one class and acted on in another: the sender verified an acknowledgement
and then told the sequence numbers, and the striped reader verified a range and then moved the cursor. To be sure of P1 to P4, a reader had to
read every timer too.

## What was done

`client.engine.verify` now holds all that decides what is true, and uses only the ledger and the client's model. Its methods take what a member
sent, unchecked, and check it themselves. Where a checked thing must wait outside, it leaves as a type that only this package can construct
(`VerifiedRange`, `LoggedRecord`, `ProvenHead`, `ProvenAbsence`). `Sequencer` and `Cursor` list their transitions at the top.
`EngineArchitectureTest` fails if another part of the engine makes a receipt, a message or a gap, or uses the verifier.

The context is gone. Its time and randomness went to `Scheduler`, its roster to `TrustedRoster`, and its flags to the classes that set them.
Writing to the governance log moved from the topics' directory up to `AdminEngine`, which ended the cycle between finding a topic and publishing.

One rule had lived in a callback: a checkpoint proves a message absent only if the governance log, read up to that checkpoint, has not ended
the ID. `ProvenAbsence` now checks that itself.

The split changed the fingerprint of none of 104 seeds, which included changes of rights, of the roster, and three groups.

It also showed a bug. A sender took its tag keys once, so a publisher that outlived a node's keys went on tagging for the old ones, and that node
had to check its signatures. `SliceSigner` now takes the keys for each request.

## Options

| Option | Why not |
|---|---|
| Keep one context, but immutable | Every class could still reach everything, so an import would say nothing. |
| Let the sequencer return lists of effects, as the replica does | It would allocate for each message, and reorder the callbacks, so that fingerprints could no longer show that nothing had changed. It calls three small interfaces instead. |
| Move the counting of answers inside as well | It needs timeouts and connections. So "no such topic" and "nothing newer", which no proof can show, are still decided outside, by `QuorumQuery` and its callers. |

*A wrong guess.* The split was expected to pay for itself in lines. It did not: the client grew by about 600, in imports, in the types that carry
checked proofs, and in the lists of transitions. The package that decides what is true has about 1,900 lines.

## The JDK's collections

The engine had its own binary heap, an intrusive linked list and a lock-free stack of inputs. They are now a `TreeSet`, `LinkedHashSet`s and a
`ConcurrentLinkedQueue`. Each message costs a few more small objects. That cost has not been measured by itself.

## No cheaper check for subscribers

`withFewSignatureChecks` let a subscriber check f signatures in place of 2f + 1. It [saved three fifths of a sparse reader's
checks](cheap-clients.md#without-shared-verification), but no workload used it, and it let three liars invent a message where otherwise it takes five.
It was a second path through the most important check, so it is gone.

## One meaning for each field on the wire

Three fields had a second meaning that only their readers knew. Each now has its own.

| Before | Now |
|---|---|
| A negative `HistoryQuery.id` sent the reply to the store, and the largest one to the search for evidence. | `purpose`, which the reply repeats |
| `Pong` also said that a node had accepted evidence. | `EvidenceAccepted` |
| A node [accused itself](stopping-gracefully.md) to say that it was stopping. | `Opinion.isStopping`. A stopping node still counts among those who want it to lead nothing. |
