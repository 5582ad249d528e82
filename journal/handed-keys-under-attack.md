# Trying to break the handed keys

A model that had not written the code read [the handing out of keys](keys-from-the-readers-nodes.md), [the secret order](bugs/bug-conn-1601.md) and [KC-8's fix](bugs/bug-kc-8.md), and then used them on real processes.
It found one way to a later key, and seven lesser faults. All eight are fixed. One more, which only slows a reader, is [open](bugs/bug-keys-2101.md).

## What broke

| Fault | Found by | Fix | Test, which failed without it |
|---|---|---|---|
| **A step showed after its batch's first revocation.** A node hands out keys on another thread, so an app that the same batch revoked later could get the new key, and keep it until the next step. | Reading. The race was not run on real nodes. | The step counts from the batch's end. | `KeyRegistryTest#aBatchsStepShowsOnlyOnceAllThatItRevokesIsRevoked` |
| **After eight revocations, a publisher that may not read got `OUTCOME_UNKNOWN`** for old resends, and for every conflict from then on. A gateway searches a producer's earlier epoch by conflicts, so by reading that producer would hang. | Reading, then run 5 | Such an app tries every step. | `HandedKeysTest#anAppThatMayNotReadTellsAResendFromAConflictAfterManyRevocations` |
| **A waiting subscriber never read the log again,** so the guide's remedy of listing another member did not reach it. | Asking why the simulator needed f + 1 readers | It reads on while no node helps. | `HandedKeysTest#aWaitingSubscriberGoesOnOnceTheOwnerListsAMemberWhoseNodeIsUp` |
| It waited without a word, and an old node was said to be "behind". | Run 2 | `MemberListener.onAwaitingKey`, after 5 s | `HandedKeysTest#aSubscriberThatWaitsForAKeySaysOnceWhichNodesItNeedsAndWhy` |
| A revoked app could fill its member's queue, just when all its other apps need the next key (P9). | Reading | It is refused before the queue. | `PermissionsTest#aRevokedAppsRequestForAKeyNeverReachesTheKeeper` |
| One wrong byte in `member.secret` replaced the node's good secret, while its log and `doctor` called all well. | Run 3 | The file has the public keys too. | `EncryptedKeysTest#aMembersSecretWithOneWrongDigitIsRefused` |
| A second process could replace a stored key by an earlier one (P5). | Reading | It looks before it stores. | `HandedKeysTest#aStoredKeyIsNeverReplacedByAnEarlierOne` |
| `credential revoke` did not warn of an old profile's secret if no topic used it yet. | Reading, and seen mended in run 3 | It asks for the member's key too. | `KeyRegistryTest#aSecretFromBeforeLevelFourOutlastsRevocationsEvenWithoutATopic`, which tests a new method and so has no such control |

For the first, a step for each revocation would have closed the race too. But one motion holds 32, which would use a chain up faster.
For the second, nodes could let an app fetch its own slices, which is a new right and a new message. Trying every step costs one sealing for each, on a mismatch alone, and only in apps that a node has refused the records.

## The runs

Each had four members, on a crowded machine.

| | What | Result |
|---|---|---|
| 1 | The original cases: 100 keys in four topics, and a gateway without a key | All 100 keys meet. Both producers are refused. |
| 2 | An exchange founded by commit 073fec630, with two nodes upgraded | New profiles read and publish through any new reader's node. With none, a subscriber was silent for 40 s. |
| 3 | The rest of the upgrade as the guide has it. Seven wrong secret files, a stale one, garbage in the key folder, a file in its place, and one member that is no reader. | No node stopped. After the change of keys the old profile could not open the next message. Stored keys read all from the one member. |
| 4a | Two groups, an idempotent librdkafka producer and a group, through 12 revocations, two kills of the gateway, a growth from 12 to 20 and a new list | **Partly void.** Each revocation takes 12 s, so the gateway was down for the producer's whole timeout. Of 45,975 records 2,119 timed out and 5,442 got `UNKNOWN_SERVER_ERROR`, which fits the documented answer to a new epoch, though its text was not kept. None was logged twice. |
| 4b | The same, with overlapping revocations and a timeout of ten minutes | 25,180 sent, acknowledged, logged and read, each once in the log and in order. Commits and the ends of `__receipts.` match by Kafka's numbers, and `tally open` opens those receipts. |
| 5 | A publisher that may not read, after nine steps, with the library before and after the fix | `OUTCOME_UNKNOWN` twice, and then the original offset and `SEQUENCE_CONFLICT`. |
| 6 | A passphrase on the secret, `--only-member`, `--idle` while waiting, a new list while waiting, and `--void-credentials` | All as documented. `--idle` exits 1. Voiding takes a step. |
| 7 | Seeds 91000 to 91059 with `--secrets --mixed`, and the lists of readers below | All pass, with 581 messages sealed after a step. |

Not run on real processes: a recovery, `rescue`, an added group, a flood of requests, and thousands of apps after one step.
By reading, a node's work is bounded by one thread. Members take turns by request and not by time, so a topic with a thousand grants makes its owner's turns long.
A message under a step that a recovery has lost is `UNREADABLE` until the owner has stated the readers, and the error says so.

## The changed tests

- **The simulator's lists of readers were weaker.** All had f + 1 members, which left out the default private topic, and hid the third fault. Now they may be short in the storm, and the owner lists enough members only once it is calm.
- The join's test compares by Kafka's numbers for the same 32 keys, beside the test that a rival cannot guess the place. That is as strict as the two can both be.
- `EncryptionAfterALeaverTest` demands no warning where none is true, and `LevelThreeSamplesTest` demands it where it is. The changed texts, the list of signers and the hashes lose nothing.
