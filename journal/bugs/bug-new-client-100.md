# NEW-CLIENT-100: a client that is one change behind takes forged proofs

**How it shows.** Two liars hold three retired keys, and the client knows of all but the last change. It took a forged governance log, recovery, query result or running subscription at once, and kept the first two.

**Cause.** A certificate stands if f + 1 of its keys are in use. To this client, the liars' two and the last retired one are.

**Fix.** Every message of a link passes `ProofGate`. A proof with any key that the client knows to be retired waits there, with all that follows it, until a quorum has answered a later ping.
One of those is honest, and tells of the change first. The proof is then verified under the new roster. In epoch 0 the gate costs one comparison.

| Without a quorum | What happens |
|---|---|
| A subscription | It goes on, and its messages and gaps are marked (P5). When the roster grows, it reads its last batch again, and ends with `DIVERGED` if the true log lacks that. |
| The answer to a question, a recovery included | It loses its proof. A receipt or an offset has no mark, so the query fails with `UNAVAILABLE`. |
| The governance log | Only readers may use it, and nothing from it is kept. A subscriber marks all of such a topic until a confirmed log has shown the same. |

The governance log does not wait in the gate, because its end has keys in use soon after every change, and the hash chain then proves the rest. Otherwise every start of a client would need a quorum for ever after the first change.
Acknowledgements stay with `ProofScreen`, which spares the slices that were under way at the change.

**What a second reading found.** A true trim point after a forged range let the next range pass for its confirmation, so such a jump now ends in an error once the roster grows.
A forged topic could escape its mark by taking a lost topic's partition IDs, or displace a true topic whose IDs it claimed. And three callers kept values from a catalog that was marked as possibly stale. They now use `Governance.readProven`.

**What a third reading found.** It gave four leads. Tests confirmed the first three, which are fixed. The last was real too, and is [NEW-CLIENT-102](bug-new-client-102.md).

- `span` took its mark from the heads alone. When the gate had stripped the honest checkpoints, a liar's "none" gave too early a start without a mark. The checkpoints now need a quorum too.
- A record of an unconfirmed encrypted topic was reported as unreadable and passed over, though the log that calls the topic encrypted and names its keys may be forged. The partition now waits at that record, and reads it again once the topic is confirmed. The price is that a spoilt record holds up its partition until then. A missing key already waited for a quorum.
- A forged trim point raised `KnownRecovery.number`, which never fell. That subscriber then marked every message of the group as possibly stale, in its other partitions too, and went on asking a quorum for ever.
  No wrong message came of it. A number that only a certificate has shown is now forgotten when the roster grows, and a quorum is asked again.
- `MemberClocks` believes f + 1 members, and two liars with one missed retired key are as many.

**What else was weighed.**

- A quorum's answer could have counted for some seconds. That is a lease, and a change may be completed within it.
- A proof with just one retired key could have passed, since forging it takes two missed changes. Assumption 4 allows two.
- Nodes could attach an anchor under keys in use to every old certificate, and clients demand it. That would spare readers of old history their pings, and the gate already lets such a proof pass. But no anchor exists between a change and its checkpoint, so the gate is needed anyway.

**Cost.** A reader of history from before a change holds connections to all members, and each window of it waits for one round trip. At a change, a subscriber that is sent a batch with the old key pings a quorum once.

**Test.** `ClientOneChangeBehindTest`. The cases for the governance log, the recovery, single queries and the running subscriber were each seen to fail with the gate turned off.
