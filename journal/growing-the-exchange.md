# Growing the exchange

The number of members was fixed at the founding. A consortium of four could never become seven. This page is about the replica's part in changing that. [The protocol](../docs/reference/protocol.md#growing) has the rules and the argument.

## In place, one seat at a time

| Option | Verdict |
|---|---|
| Seal each partition and continue in a new group, as Delos and Sui do | No. It takes twice the machines, a copy of all history, and a move of the governance log itself. |
| Joint quorums of both sizes for a while, as Raft has | No. Every count of peers would need two thresholds, and there are fourteen such counts. |
| One seat for each epoch, with the size named by the view | **Chosen.** Quorums of neighbouring sizes share f + 1 seats, so every proof that rests on one intersection holds across a step. A prototype of 164 lines grew from 4 to 10. |

## How a replica ends

The size is on hundreds of lines, so a replica keeps one for its life, and the group's node starts again. The prototype let the old replica run on until it was closed, guarded each place that then overran an array, and crashed twice at places that it had missed.

Now `Epochs.learn` throws, and `NodeAssembly.turn` takes no more turns. To the replica that is a crash, which it survives at any instruction already. Nothing of that turn is flushed, so the catalog never applies the enactment with the old size.
Three doors remain for the milliseconds until the node closes: the inspector, and the two ports.

**Two wrong guesses.** The crash loses the enactment's certificate, so I had a starting replica take it from its roster's proof, for the sake of readers of the log. The test of that failed with the code in place: a store keeps only a block's last certificate, so no reader can ever have relied on that one.
I took the code out, since the new generation inherits the batch and certifies it again. Then a story about the pause failed. A node that has committed a decision and lacks its certificate takes no slice, so all publishing waited for the governance log's view change, which the first node to be current had asked for too early.
`Core.takeProofOfResize` is back, for that reason.

## The first view

A generation's first view is entered without asks. That breaks a premise of the rule for amnesia, that a quorum has asked for every view in which a node has spoken. On paper it forks 4 → 5: a node hears of the seat from a liar, states an empty lock for the first view,
loses its disk and its roster, rejoins among the four, and helps to commit there. The liar then starts the first view with the old statement.

I weighed a first view in which nobody may speak, and a higher floor for echoes. Neither is needed, because the node restarts: it is silent until q − 1 peers have answered, and their connections have carried the new roster by then. So any quorum that could let it rejoin in the old generation has a member that has left it.
**Whoever makes a resize work without a restart must keep that silence.**

The small model of the prototype found no fork when an empty log starts the first view unasked. The simulator does flag it, at seed 17, as a PREPARE that ignores a commit.

## Starting from the head

A change of keys forbids the short way to start a view until the rekey checkpoint, since thieves may have named a lock's view. A new seat counts as a change of keys for everything else, but retires none, and nobody can forge an old generation's proof before the change is complete.
So `Epochs.lastRetirement` is kept apart from `lastRekeying`, and 6,000 partitions change their views in a few envelopes. Its gain was not measured by itself.

## The newcomer's history

Five members have a quorum of four. In the prototype they bore no fault until the fifth had fetched the whole retention, which can take days.

| Option | Verdict |
|---|---|
| Vote from a certified checkpoint, and fetch the rest afterwards | No. The store would have to grow downwards. And a checkpoint does not prove the marks, so the newcomer could vote on no checkpoint until it had read the whole log after all. |
| Two epochs: a seat without a vote, and then its promotion, as etcd's learners have | The best for operators, since nothing can be enacted too early. But every count of peers would have to leave a seat out, both verifiers would need an epoch that no quorum of authorities has signed, and each growth would restart twice. Vacant seats will need the first of those, so think of it again then. |
| Keep each partition in the old generation until the newcomer has it | No. Two quorums would be live in one replica. |
| A candidate, which fills its folder before the enactment | **Chosen.** It changes no format of the ledger and no rule that counts. The approved proposal is its ticket. |

The price is a second fetcher, of about 250 lines. It has no stripes, so one long partition comes from one member at a time, at 1 MiB a round trip. `tally roster enact` refuses a large history until the candidate says that it has caught up, but the replicas do not: a quorum may choose to do without.

## The pause

Real processes on 16 cores, with 5,986 partitions and 256 MiB of history. One publisher sent 200 messages a second to 70 partitions, and a new subscriber read them all back, once each and in order. No publish failed. The slowest acknowledgement in the 10 s before the first step took 92 ms.

| | 4 → 5 | 5 → 6 | 6 → 7 |
|---|---|---|---|
| The prototype, with two groups on a crowded machine | 9.0 s | 8.4 s | 9.6 s |
| The first version | 2.6 s | | |
| Without waiting for the newcomer | 1.7 s | 1.2 s | 1.2 s |

In the first version the old members were current again after 1.1 s, and then waited 1.4 s more. A node that has just caught up gives silent peers the benefit of the doubt, and the newcomer, in a cold JVM, was the last to start. A member that has never signed anything now gets none (`LeaderFitness.noteNewcomer`).
Each row is one run. Of the second that remains, 0.4 to 0.8 s pass in closing and opening the store, and the rest in handshakes and surveys. Every node had all its rekey checkpoints within 8 s of the command's start, and a candidate fetched 261 MiB in 3 s.

A calm replica pays one more flag in `Partition.maySpeak`, one comparison for each proposed batch, and three for each turn. That was not measured.

## The model

The first version let every seat choose its PREPARE and its COMMIT in every view, and all four searches ran out of their 700 MB. Taking Lemma 1 from the main model, so that a view prepares one batch or none, and sorting the seats that are alike, brought all eleven searches to 17 s of CPU.
All seven planted bugs fork the log. It has one height, so a certificate of a generation stands for a batch of its epochs.

## What the simulator and a second look found

Mixed seeds, each with `--resizes`. Every failure is in the table below, but for one by the open CLIENT-611, in a run without a new seat, and the one under "What is left".

| Code | Seeds | Failed | Seats added | Later liars | Recoveries |
|---|---|---|---|---|---|
| The first, with a client that did not follow yet | 300 | 16 | 509 | 68 | 193 |
| With that client, the candidates and the old quorums, in three steps | 1,200 | 0 | 2,036 | 289 | 887 |
| After the second look at recoveries | 900 | 3 | 1,463 | 216 | 645 |
| After the pause was shortened | over 200, cut short | 3 | | | |
| After the gate went by the placement | over 200, cut short | 0 | | | |
| With mirrors | 400 | 1 | 799 | 123 | 0 |

The aim of 2,000 fresh seeds on the final code was not reached.

| Found by | The fault | The cure |
|---|---|---|
| The first 60 seeds | A newcomer's node asked its catalog for its own seat while it replayed the founding, and crashed. | It needs no secret until the catalog has the seat. |
| Mixed seeds on an earlier client | Three liars among ten were a quorum to a client that had started among four. They denied a topic, and called a credential false. | The client's members follow its roster. |
| Reading the recovery's tools | A reporter could not enact a plan once the others had added a seat, as that took the new quorum of signatures. | The quorum of the generation before is enough. |
| The same | A node with the old roster could enact a plan of the new generation, and would enter that recovery's views in the old one. | It is refused. |
| The same | A liar can supply the certificate of an enactment that no roster has. The catalog applied it, and the replica never learned of the epoch. That held for changes of keys too. | A starting node looks at its governance log's last batch. |
| Seeds with 6 members, and with encrypted topics | Two faults of the simulator, which took every size for 3f + 1. It let a recovery keep f + 1 disks, which a quorum of 4 among 6 can miss. And it listed the founders' f + 1 readers, who could all be liars later. | It keeps n − q + 1 disks, and lists as many readers. Operators must do the same. |
| One seed in about 2,000, with two groups and a recovery | **A partition halted for good.** Its topic was created before the fifth seat and placed after it. Its group's nodes said that they had every rekey checkpoint, since they did not know it yet, and the sixth seat shut its gate. | The gate goes by the placement, before which nobody can have voted. |
| A seed in which a seat came after the storm | A fault of the simulator: the newcomer lied, and left a wiped node too few honest voters, where P8 owes nothing. | A newcomer in the calm is honest. |
| A model that had not written the code | A candidate with an old roster file stamped its folder with a seat that was taken, and could not start again. | It hears a quorum before it opens its store. |

The first planted bug for the end of a replica got through, since the exception and the check before each turn cover for each other. It now removes both.

## What is left

[Letting a member leave](letting-a-member-leave.md#growings-loose-ends) has since dealt with the seed, the planted bugs and shrinking.

- **Seed 8116 with `--resizes` and `--mirrors` fails P6, and is not mended.** A subscriber read without a quorum, as possibly stale. A second seat came, the batch was trimmed, and the subscriber stopped aloud with `UNVERIFIABLE`. It gave no wrong answer. By reading, that is the rule for retired keys in `UnconfirmedReads`.
- `JoiningNodeTest` failed once, as it proposed the second seat straight after `roster enact`, which does not wait for a change to complete. `tally` rightly refused. The test now waits for a quorum, with the same assertions. A second reader found it as strict.
- Whether a calm exchange is slower has not been measured.
- Eight of the new planted bugs have not been run: `replica-goes-on`, `newcomer-awaited`, `enactment-certified-again`, `stored-enactment-unheeded`, `gate-by-creation`, and three of the candidate's.
- A restart closes and opens the store, and a clean close first archives the journal. So the pause grows with the load, and has not been measured at the peak. To keep the store open across the restart would end that.
- A hasty second seat halts a partition until a recovery. `tally` refuses it, and the replicas cannot, since group 0 does not know the other groups' partitions.
- No simulated liar lies to a candidate, a simulated candidate has no cold history, and no simulated group is added after a seat.
- For shrinking, `Generation` gains a set of seats. The gate, the restart and the first view stay as they are.
