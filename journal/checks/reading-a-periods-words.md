# A reading of the rule for a period's words

A model that had written none of it read [the rule](../bugs/a-period-that-hid-messages.md) at 198c61b92: `WordCount`, `PeriodProof`, `period.ts`, the node's answer in `QueryHandler`, and the renewal of a period that was never anchored.
It tried on paper to make either verifier call a period whole and conclusive that hides an acknowledged message, within the threat model.

**The verifiers held, and the nodes did not.** The count assumes two things of an honest word, and the node saw to neither. Each attack needs a hostile exporter that gathers words while messages are being lost, and neither was played from end to end.

## 1. A word left out a growth that its node had attested

The rule's author suspected this. A node took the count of partitions from the governance log as far as it had *certified* it, and the heights from what it had *attested*.

1. A topic lies in group 0 of four members, and grows into group 1. A, B and the liar attest the checkpoint that places the growth, while C is cut off. The liar keeps its own vote from A and B, so it alone has the certificate.
2. The liar offers that batch to group 1. [One offer is enough](../../docs/reference/groups.md#how-the-governance-log-spreads) after a second, if the batch is recent. Group 1 hosts the new partition, and acknowledges a message there.
3. A, B and the liar sign the old count, with a date after that message. That is a quorum with every key in use. The old placements do not name group 1, so nobody misses its word.

It takes one liar and no stolen key. A node of group 0 that had forgotten its votes also gave its word, if it hosted none of the topic's partitions.
A growth into a group that already hosts the topic is safe, since whoever attests a batch there has the placement.

**Cure.** The node also asks what it owes in the governance log, and waits a while for that. It signs only if it then has all of that, and the topic's placements are unchanged.
Refusing at once would be simpler, but a busy governance log would then cost every export some of its words.

## 2. A newcomer's word counted before it held the last generation's batches

The rule leaves the newcomer out of those who may be behind, and "counts on its giving no word until it has caught up". But a newcomer has no amnesia, and [the gate](../../docs/reference/protocol.md#growing) opens with *any* batch of the generation before.
Being current does not help either, since that goes by the peers' certificates, and a liar can have the only one. So one more honest node can lack a batch than the rule allows for.

| Change | Words needed | Words that hide a batch from just before the change |
|---|---|---|
| 4 to 5 | 4, of which 3 under keys in use | One slow founder, the newcomer, the liar, and a key that is retired and leaks later. |
| 6 to 7 | 5, all under keys in use | Two slow members, the newcomer, the old liar, and a second one that begins to lie once the change is complete. No key is stolen. |

**Cure.** A node whose seat is new in the present generation gives no word until it has every rekey checkpoint, each of which extends all that the old members committed. From the next generation on, the gate does the same.
Counting the newcomer in the verifiers was the other option. It would take six words of seven after that change, so a quorum's fresh words would not be conclusive.

## Tests

Each shows the honest node's part, and fails on the code that was read.

| Test | Before the cure |
|---|---|
| `QueryHandlerTest.noWordLeavesOutAGrowthThatTheNodeHasAttested` | The node signed for 8 partitions while it owed the checkpoint that places the ninth. |
| `QueryHandlerTest.aWordWaitsForOtherDecisionsAndIsWithheldIfThoseMayBeForgotten` | It signed at once. |
| `AddedSeatTest.aNewcomerGivesNoWordOnATopicsEndBeforeItHoldsWhatTheOldQuorumHadCommitted` | The fifth member signed that a partition was empty, whose first batch the founders had committed. |

The first of them at first failed with the cure too. It grew a common topic that is open to all, which takes a quorum, so nothing grew. It now grows one of the member's own.

Another model read both cures. It doubted that the newcomer may stop checking once it has seen no checkpoint lacking, since an empty catalog lacks none. But the count is at least 1 until the node's governance log holds its own seat.

## What held

| Tried | Why it fails |
|---|---|
| Words of one epoch, and a batch of a later generation or of the one before | The largest n − q covers both. The leaver's key is not in use. |
| A batch from two generations back | A node that is behind the gate says that it cannot tell, and gives no word. |
| A replaced machine or member, whose new key has attested nothing | It has amnesia, and gives no word until it has rejoined. |
| Mixing epochs, repeating a member, or a word from before its seat | Both verifiers refuse each. |
| Moving a bound, or a made-up trim | The words sign the times and offsets, and each bound's certificate must be conclusive too. |
| Stamping a forgery | It is judged by the roster of its stamp, under which the stolen keys were already retired. |
| Having `tally anchor` launder a forged period | It takes only the times and first offsets from the old file. The new proof must be conclusive by itself, and a first offset that skips a message of the period fails the check of the start's time. |

Words from nodes whose clocks run ahead can be gathered before the period ends. That is within what [formats.md](../../docs/reference/formats.md#periods) promises, which leaves out messages that were acknowledged after the words were given.

The simulator's `EndsAsker` could have found neither. It holds the words against one group's partitions as the asker knew them, and against the liars of that moment.
