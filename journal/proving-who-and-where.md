# Proving who and where

**The problem.** A review made two wrong answers with real processes. After a member was expelled, its old messages were delivered under its
successor's name. And five node keys of one group, with no key of any app or authority, made a valid receipt for another group's partition in the name
of customs. A receipt named its partition only by an ID, so one from a sandbox topic also looked just like one from production.

## Who: the seat's holder at the time

A slice names a seat, and a batch names an epoch, so the fix looked like one line in `Message`. That was a wrong guess. Replicas judged a credential by
the latest roster alone, and a batch may name a governance height that is 10 s old. So a leader could log the newcomer's message in the *old* epoch, where
it would be read as the expelled member's. `SuccessorTest` showed that it worked. An honest leader could do the same, since a connection brings a change of
the roster sooner than the governance log does. Now a credential must count in the batch's epoch too.

The other way was to name the member by whichever authority key signed the credential. That needs no rule for voters, but it costs every subscriber a signature check
for each app, and a subscriber that has not yet heard of the successor would still be wrong.

## Who: the credential

The log did not keep the credential's signature. A publisher has its own, but `receiptAt`, the gateway's receipts and exports are about other apps' messages.

| Option | Why not |
|---|---|
| Make it part of the publisher's ID. | The same app under a renewed credential would be a new publisher, and a resend across the renewal a duplicate. |
| Nodes keep a table of credentials and answer questions about it. | New durable state, which catch-up must carry and a quota must bound, and a list in every export. |
| Log it only with a publisher's first slice. | That slice is trimmed first. |
| **Move it from the `Authenticator` into the `Authorship`.** | Chosen. |

Nodes send each other no more than before, and check no more signatures. A slice is 64 bytes longer in history files and on its way to a subscriber, which is
about 5% for a lone message of 1 KB. `PackingTest` caught the same growth in the journal (349 bytes beside the message, against its limit of 320), so there the number
that stands for an app now stands for its credential. We have not timed the one more block of SHA-256 in a slice's digest.

## Where: the placement

A topic's partition IDs and groups follow from replaying the whole governance log, so no record of that log states them.

| Option | Why not |
|---|---|
| The receipt carries the governance log. | It is never trimmed. |
| Each governance batch's header commits to the topics that it creates. | Voters would have to run a batch before voting on it, and undo that. Its certificate ages, so every topic would need an anchor once keys are retired. |
| The creating app logs a second record, which voters check. | If the app dies in between, nobody does. It ages in the same way. |
| Group 0's nodes sign a statement on request. | A new kind of signature to gather, and no new client works while group 0 is down. |
| **Governance checkpoints state the root of all placements.** | Chosen. |

Checkpoints were already a function of the log that every voter recomputes, with a timer for a leader that withholds one. One more reason makes one due. Clients already
replay the log, from any group, so they build the path themselves and there is no new message. The latest checkpoint proves every topic, and a change of keys already brings
a new one, so the age of the creating batch does not matter. A placement is a run of partitions with its first index, so a topic can later be given another.

A new topic takes its first message one round of voting later than before. Just after the governance log's leader has changed it takes up to 3 s more, as every checkpoint does, and up to 30 s more if that
log's last batch was dated ahead. The plain receipt among the vectors grew from 1,128 to 2,404 bytes. In memory a topic's receipts share that proof.
At first `createTopic` waited for the checkpoint too. A simulator story in which only one member sees the creation certified got stuck on that, so it does not. Readers [wait as publishers do](recovering-beyond-f.md).

Writing the attack as a vector showed a sibling: in a chain of headers only the last one's group was used, to pick the keys. A forger could have put the hosting group in the first header and its own in
the last. All headers of a proof must now be of one group.

**What is left.** A quorum of group 0's node keys can still state a false placement, as it can fork the governance log. Only signatures by the authorities on every new topic would close that.

## Found on the way

One random seed with roster changes showed an honest leader proposing one height twice. Its disk had been so slow that it had proposed without ever sending an envelope, and then its machine
was replaced, so no peer had a counter by which to show it the loss. A first proposal in a view now waits for an envelope, and not only for the sync (`FirstProposalTest`).
