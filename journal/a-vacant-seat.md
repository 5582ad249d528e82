# A vacant seat: proofs, clients and commands

[letting-a-member-leave](letting-a-member-leave.md) has the replica's part of a member's leaving. This page has the rest: how the roster shows it, what becomes of old proofs and of the leaver's topics, and how a running client follows.

## The problem

[Growing](admitting-a-member.md) had left three guesses in place that only hold while members get more. A charter's generation was worked out from its size. A client noticed a change by the length of its list of members. And
about a hundred places took the number of seats for the number of members. With four, then five, then four members again, a group chartered by the last four would have taken the founders' views, in which a former member votes.

## What stands in a vacant seat

| Option | Why not |
|---|---|
| Nothing: the lists have holes, or only the present members | Every place that was missed would fail on a null, or give a seat's rights to its neighbour. |
| The leaver, with a flag | Every place that was missed would go on trusting the leaver. |
| **A holder with an impossible name, and a key that verifies nothing** | Chosen. A place that was missed refuses the leaver, and at worst shows "(seat 1)". |

That was borne out. Five places were missed, and none gave a right away: the doctor and a client called `none.invalid`, `tally dev` tried to start the leaver, a test's lying app crashed, and a node's metrics showed the seat as a peer that is down, which would have kept an
alert firing for ever. All were found by running a leave by hand or under the promise check, and none by the search for such places that came first.

Growing had thrown the same trick out, because it showed a retired key that never was. Here the key really is retired, so the rekey checkpoint, the anchors and the void credentials needed no new rule.
On the wire a leave is an epoch, a seat and an empty name, which every earlier release finds malformed.

## A charter states its generation

One could still work it out, from the size and the number of placeholders. That is right only until the next rule about seats, so it is stored and signed instead. A charter lists only the members' nodes, and the founders' charters keep their bytes.
A draft states no generation. Each signer puts in that of its own roster, so `tally group assemble` needs no roster, and a signer whose copy is out of date is found out when the signatures are combined.

## One rule for old proofs

Three places each had their own sum for "when does an old certificate stop being conclusive": the proposal of a seat, the warning at a change of keys, and the client's choice of a placement's proof. Two of them counted a new seat as a retired key.
They now ask `Roster.keysToSpare`. Going from ten back to the four founders, the proposals warn at eight, seven, five and four members. My own guess for that test had left out eight.

Evidence against a leaver is valid, and no longer conclusive, as for any retired key. So whoever needs it in court should have it checked before the vote.

The two verifiers agreed on 106,408 damaged, forged and crafted files, in which members now leave too.

## The leaver's topics

| Option | Why not |
|---|---|
| The leave names an heir for all of them | One motion would decide about thousands of topics, and a replaced member's would still have no way out. |
| Change `owner`, and nothing else | An encrypted topic's keys are bound to its owner's name. Its readers would have lost its history, and the heir, which a quorum chooses, could have handed out keys. A gateway would have hidden the topic, since its name would no longer be its owner's. |
| **A topic has a creator and an owner** | Chosen. Keys and the namespace go by the creator for ever. Limits and the owner's own affairs go to the heir. |

A guest's excerpt of the catalog was written at the same time, and had only the owner. Its gateway would have taken an inherited topic for a common one and hidden it, so the excerpt names both.

So nobody can publish to a former member's encrypted topic again. That is the price of no secret resting on a quorum.

## A client's quorum falls

A larger quorum only asks for more answers. A smaller one makes answers that are already in hand count for more: a leaver's word and one liar's are more than the f of six. So a link to a vacant seat fails before its next message is looked at,
and the counts that outlive a change drop the leaver: the answers to an open question, the refusals of a slice, the heights in a check of the backlog, and the contradictions of a saved position.

The rounds that ask for the time keep a leaver's reading. They decide only whether a publisher waits for its own clock.

## What `tally` refuses

Besides growing's checks, it refuses a leave that lowers f below the number of members against which the nodes hold evidence. It cannot know of a liar that has signed nothing wrong, so the guide says to let the suspect go first.

A proposal that has the smaller quorum after a leave still waits for one more vote. Deciding it in the enactment's batch would have made that batch do two things, and a repeated approval would have needed a new rule of the log. Proposing again costs one command.

## The pause

`tools/resize-run`, with 5,970 partitions and 200 messages a second. Each figure is the slowest acknowledgement of one step in one run, in seconds. The first leaver's machine had been killed before the vote.

| | Calm | 4 → 5 | 6 | 7 | 8 | 9 | 10 | 9 | 8 | 7 | 6 | 5 | 4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| To ten, on a calm machine of 32 cores | 0.02 | 0.7 | 0.7 | 0.7 | 0.7 | 0.9 | 2.0 | 0.9 | 0.7 | 0.7 | 0.8 | 0.9 | 0.6 |
| To seven, on 16 cores | 0.03 | 1.2 | 0.9 | 0.8 | | | | | | | 0.9 | 0.9 | 0.8 |

All 30,647 and 16,572 messages were acknowledged, and read once and in order. Each step was complete on every node within 10 s of the command's start. I do not know why the step to ten took twice as long. The pause was not measured at the peak's rate.

## A calm exchange

`peak.yaml` for 40 s at a fifth of the rate and a tenth of the clients, on the calm machine, before (5aabbf3b9) and after (8b86b158d) in turn. The checker found no violation in any run, and none was read back.

| | The brokers' CPU, s | The clients' CPU, s | Delivery p99, ms |
|---|---|---|---|
| Before | 363, 362, 357 | 139, 155, 154 | 1,080, 43, 39 |
| After | 365, 338, 333 | 155, 148, 144 | 55, 38, 1,150 |

In the two runs with a p99 of a second, the machine's own host kept its processors waiting for 157 and 367 s. Nothing shows a cost, and nothing in the change could be a gain.

## On real processes

The promise check's `resizes` grows four members to ten and lets six leave, with as many liars as each size bears. All its runs were on ten cores of a machine with a load average of 50 to 180, so their times mean nothing.

| Run | Result |
|---|---|
| To six and back, `seed=1` | It failed, because the liar's own rogue app crashed on the vacant seat's key. The checker found nothing else in 101,378 acknowledgements. |
| `seed=74616` | It reached ten members and went back to eight, through a recovery, and then **failed**. Two liars were flooding and had fallen behind, so the quorum took all six others, and one of those missed one round of questions of 2 s. `tally propose leave` then said that the last change was not complete, which was false. A refusal now stands only after four rounds, and names those that were silent. The run was stopped there, so the checker never judged it. |
| `seed=76379 groups=2 rate=100`, with all twelve resizes and none of the common steps | **It passed**, with seven power cuts of all members, a founder among the leavers, and one leaver that was gone. 214,355 publishes were acknowledged, and 501,546 messages read back. No publish of the library failed. Kafka's impatient producer gave up on 1,709 records. The longest wait was 33 s, after a power cut. |

`admits_cold` had failed at its last step, because newcomers' apps may not read its encrypted topics. A founder's app now reads each newcomer's node alone. With `seed=70804 steps=nowhere+restarting`, from four members to six, **it passed**:
238,118 publishes were acknowledged and 582,636 messages read back. The load average reached 260, the longest wait was 48 s, and impatient publishers gave up on 15,767 sends.

Still to be run are `admits_cold seed=70804` and `resizes seed=74616` in full, and a leave with mirrors, guests or an offline vote on real processes. No run that passed had both a recovery and a leave. [A later check](checks/the-promise-check-with-resizes-and-mirrors.md) ran all of that but `admits_cold`.

The demo got a step, since it has five members running and one proven liar at just the right moment. The whole tour took 31 s on the crowded machine.
