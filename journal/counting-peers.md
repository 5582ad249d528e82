# What a count of peers is worth

Many rules believe something once f + 1 or q peers have said it, because one of those is honest. That holds only if the count includes at most f liars. Two things broke it.
**Liars change:** a seat lies, its key is changed, and two others lie later. And **a node can start unaware** of a change, so that a leaked key speaks to it. Tests in memory showed a fork and a
partition that stood still for good. [protocol.md](../docs/reference/protocol.md#rules-that-count-peers) lists the rules as they now are.

## Each rule against both

| Rule | Liars that change | A node that starts unaware |
|---|---|---|
| Votes, asks and `ViewChange`s | Held: they were dropped with the key. | Held: it signs nothing before q − 1 peers have answered. |
| q − 1 surveys vouch for the disk | **Failed.** A retired key's survey stayed. | **Failed** likewise (`RetiredSurveyTest`). |
| q peers rule out unknown partitions | **Failed** for as long as the new key had not spoken. | **Failed, and forked** (`RetiredWitnessTest`). |
| q − 1 peers make a node current, or up to date | **Failed:** the first for a second, the second until the new key spoke. By reading. | The same. |
| q − 1 peers share a governance height | **Failed.** A confirmation stayed in its moment (`SharedHeightTest`). | The same. |
| q echoes end a silence | Held. The height that they demand is kept, but it was found while all q keys were in use. | Held: q peers include one that knows. |
| A lock or a `NewView` | Held: retired keys count only where there is no rekey checkpoint. | **Failed.** The node took a lock before any peer had answered, and no leader could ever cover it (`UnheardOfRekeyTest`). |
| A certificate | Held: more than f of its keys must be in use. | It was thought to hold, and [did not](checks/the-eleventh-reading-of-the-core.md). |
| A recovery, and a parent's stamps | **Failed.** They have pages of their own among the [bugs](bugs/README.md). | The same. |
| A client's questions to the members | Held: each count is over the answers to one question. | **Failed** for quorums: an answer went on counting once its key was known to be retired (`AnswerUnderARetiredKeyTest`). No such fix helps a count of f + 1, which can be complete before any honest member is heard. The threat model has always excepted that. |

Reading the transport found one more. A connection checks its key before a frame is decoded, and the frame was then judged by the roster of a moment later. A thief could send the change on another lane in between, and have its
heartbeat taken for the next key's (`KeyRetiredInMidFrameTest`). The key is now checked again after the inspection.

## Where to keep what a key has said

| Option | Verdict |
|---|---|
| Add a line to `Core.retireKeys` for each rule. | A trial of 24 lines mended the failing tests, and left two of the rules above as they were. That is how the bug arose. |
| One class with a field for everything. | It would tie the heuristics, the core and every partition to one type, and still need a call to drop it. |
| **Tables that blank themselves (`ByKey`).** | Chosen. A look-up compares two epochs, so nothing has to be called. A whole `Peer` is one entry, so a field that is added to it later is covered too. |

Votes on a bundle stay bits, and are still dropped by a call, since they are counted for every message.

What a node has *concluded* is kept. A conclusion takes q − 1 peers whose keys were in use for all that the node knew. Either the change was not complete, and the seat was among the f, or all those peers were bad or unaware.

## Two nodes that both missed the change

A change was complete once q nodes had it. That leaves two honest nodes unaware. With two liars and the leaked key they are five, and they certified a message that nobody had signed. Four of the five keys were in use, so a verifier with the newest roster took it.

No rule for the nodes can prevent that. The two see just what they would see if there had been no change, the three were honest, and the other two members were down. P8 demands that they vote then.

| Option | Verdict |
|---|---|
| Vote only once current. | It passes the test, whose liars overstate their heights, and fails as soon as they stop. It would also keep a node with a full disk from governing. |
| Verifiers demand an anchor as soon as one key is retired. | The two honest nodes still hold a fork. Every old receipt stops being conclusive at the first change, and history cannot be read from one node while a change is under way (P5). |
| Complete at n − 1 nodes. | Four keys are no quorum. But the last node may be running and cut off, and commit on three false ATTESTs. And one lost disk makes two again. |
| **Complete only when every node of the group has it.** | Chosen. A node is then unaware only after it has lost its disk and been given an old roster file. One such node is safe, if it has missed only one change. Two that vouch for each other are a rollback that nobody can see, which always counted towards f. |

The price is that a node which is down, or lies, keeps a change from being complete. That must not hold up the next change, which may be that node's replacement. So the next needs only q nodes, as before.
