# Apps get their keys from the readers' nodes

Each profile held its member's secret, so a revoked or unlisted app could open every later message that a liar showed it ([KC-9](bugs/bug-kc-9.md)). Two marked tests showed that.
Now a profile holds only a pass. A grant hands the members a chain of keys, each revocation moves the chain on, and their nodes give the present key to listed apps. [The reference](../docs/reference/encryption.md) has the rules.

## The options

The first three were built earlier, and the bug's page has their runs. This one was built whole.

| Design | Bytes in the log for a revocation | Who must act | What breaks |
|---|---|---|---|
| Stop sealing after a revocation | 0 | A quorum, and every owner | One revocation stops all rivals' topics. |
| A tree of keys in the profiles | 1,231 for one name, 78,159 for a hundred | Every owner | It does nothing for an unlisted app, or for the owner's. |
| A new secret, wrapped for each recorded app | 214,075 for 2,200 apps | Nobody | Apps that were issued elsewhere stop, and a recovery loses keys. |
| **A chain, handed out by nodes** | 0 | Nobody | An app needs one reader's node for each new key. |

No design avoids that last cost. A new app and a revoked one differ in nothing that was known when the grant was written, so somebody who holds a secret must be online to tell them apart.
Sharing that secret among all nodes would let a quorum read, which an encrypted topic promises that it cannot.

## What each part gains

| Part | Without it |
|---|---|
| The step is counted from the log. | A record would have to announce it, and a member could revoke and forget that. |
| Each key is the hash of the next. | An app would store a key for each step, and could not check a rival node's answer. Now one key opens the history, and the grant's hash proves it. |
| Step 0 plays the old topic key's part. | Old grants would need a path of their own. Now they are chains of length 0. |
| The step lies in the key's ID. | Sealed records, receipts, both verifiers and the size limits would all change. They never look inside those 12 bytes. The salt falls from 64 bits to 48, which only has to tell one owner's grants of one topic apart. |
| The pass | A quorum could replace a member's authority key, issue itself a credential, and be handed keys by a rival's honest node. And `--no-member-secret` would mean nothing. |
| Stored keys | A restarted app could not read from one member that is no reader (P5). |
| The owner's node writes the first grant. | No app or gateway could create an encrypted topic. The first plan had overlooked that. |
| Old profiles open grants by the code that nodes use. | The upgrade would stop every app. |

## Smaller choices

- **How the secret reaches a node.** The announcement could carry it, wrapped for the member's node keys, and no operator would have to copy a file. But the log is kept for ever, and [retired node keys may leak](when-retired-keys-leak.md). So it is a file.
- **A second secret from the same authority key** would have spared members a change of that key. It needs two announcements for one key, and a second meaning of "generation". Changing the key is the remedy that the guide had already.
- **Publishers that are not readers.** Giving keys to whoever may publish would have kept every program running. But a quorum writes that list, and by default it has all the owner's apps, so none of those could ever be unlisted.
- **The secret order of partitions** goes by the level at which the topic was created. A flag in the first grant was planned, but a recovery can lose that grant and keep the messages, whose keys would then move.

## The numbers

One thread of a crowded machine, in a warm loop: a whole chain of 65,535 hashes takes 6.5 ms, and a key's hashes and wrapping take 0.6 ms. A node does the first once for each grant, keeps every 256th key, and does the second for each request.
An app hashes only as often as there have been steps. It works out a whole chain only for an older grant that a record names.

The shortest revocation has 96 bytes, and counts for about 1,150 with its slice. A lying reader has 1 MiB a year for its authority, 2 for its apps and 2 that revocations give back, and can spend a year's share at once.
That is about 4,500 steps at once and 4,500 a year, so two liars need six years for one chain. That was calculated. The owner's next grant ends it, and can leave them out (P9).

## What a review of the design changed

A model that had not written the design read it before it was built. It found no way to a later key, and asked for these.

| Point | Now |
|---|---|
| A chain of 16,384 is too short for 15,000 apps that change their keys yearly. | It has 65,535. At its end publishing fails at once, and a repeated revocation takes no step. |
| A request that names a step makes a node hash on demand, and all requests went through the replica's thread. | A node hands out only its present step, from an immutable view, on a thread of its own, where members take turns. |
| A resend was to be compared under every step. | It is compared under each grant's last eight, and otherwise the logged records are fetched. Fetching always would have failed an owner's app that may publish and not read. Beyond eight steps that one gets `OUTCOME_UNKNOWN`. |
| A liar could have logged a grant with the new bit at level 3. | Any 12 bytes still decode, and no node's rule has changed. Clients distrust such a grant, as the old ones do. |
| A stored key may be damaged. | It is checked against the grant when it is read, and asked for again. |
| Operators will forget the file. | If every node that could help lacks it, the app is told so at once. `keys announce` and `doctor` name it too. |
| Can a handed key give a later one? | Seeds are only of series that a recovery has ended. A grant does give the whole chain before it, but publishers leave that within two minutes of the grant, and so of any later revocation. |

## Tests, and wrong guesses

`HandedKeysTest` has the rules, against scripted nodes that run the real `KeyKeeper`. `RevokedAppsKeysTest` follows the guide on real processes, and `LevelThreeSamplesTest#aMemberLeavesTheSecretInItsOldProfilesBehind` the upgrade.
With `--secrets` the simulator revokes apps between changes of readers, gives a quarter of the apps old profiles, and checks that no retired step seals anything two minutes later.
Its lists of readers now have f + 1 members at least, since a topic whose readers all lie has no keys to give.

Two runs were made by hand. With one node of this release beside three of 073fec630, a new profile of an old node's member got its key from the new node, and an old client read a topic whose grant that node had written.
And `tally bench --encrypted` with 280 clients and 20 topics had 4,951 messages acknowledged and read back, with no violation.

- A test expected a removed reader not to know the order of partitions. It does, as that never changes.
- The warning of `credential revoke` was first to go by when the member had announced its key. But an old profile holds the secret whether or not that was ever announced, so it goes by when the authority key came in.

## What remains

- After a recovery, a listed publisher can name made-up keys of an ended series, and each costs a reader 6.5 ms.
- A subscriber that waits for a key says nothing, as in any other outage.
- Nobody has measured thousands of apps asking after one step. One node answers about 1,500 a second, by the figures above.
