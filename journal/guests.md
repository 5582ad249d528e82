# Guests

**The problem.** A forwarder had to be an app of its bank. With a default credential it listed 18 topics, read the bank's payments and its encrypted topic, and published a payment.
No credential expired, and no list could leave an app out. [The guide](../docs/guides/guests.md) has the result, and [formats.md](../docs/reference/formats.md#guests) the rules.

## Where a guest's nature lies

| Option | Trouble |
|---|---|
| A record in the governance log says that a name is a guest's. | It fails open. Until that record is logged, in a group that has not heard it, or after a recovery that loses it, the guest is a full app. |
| A second kind of credential, with the expiry beside the `AppId`. | A slice holds only the `AppId` and the issuer's signature. Every store, tag and proof would need a further field. |
| A mark in the name, such as `forwarder~1830000000`. | No layout changes, but every renewal is another name for grants, caps, positions and revocations. |
| The expiry is a field of the `AppId`, announced by the top bit of the name's length. | Chosen. |

The credential, each slice and each tag already cover the `AppId`, so nothing new is signed, and nobody can strip the expiry. A full app's bytes are as before. The previous release reads a name of over 32,768 bytes and
calls it malformed, so it cannot take a guest for anything.

That has a reverse side, which the first draft missed. An old node also calls an honest new peer's message malformed if it passes a guest on. Three ways were found, and each is closed below level 4:
a node introduces every app that connects to its peers, it broadcasts a slice with a bad signature, and it stores and serves batches. A relayed slice is not passed on, since it has no right.

## Rights

Grants are a table beside the topics' lists. Putting guests into the lists would have capped a topic at 256 customers, let one member fill another's list, and kept a copy of the list for each change.
No list covers a guest, not even one that names it. Otherwise `bank/payments` in a rival's list would have admitted a guest of that name, without the owner's leave.

A grant is checked again at each use against its member's own right and the owner's switch. So narrowing a list needs no sweep over the grants, and widening it again brings them back.
A member counts as having a right if any of its apps is listed, because it could issue a credential under that name anyway.

Expiry rides on the rule for expiring publisher IDs: `Slice.isValidAt`. Homes, leaders, voters and the timers already judge by that, with the margins that keep an honest leader from being blamed for a slice that expires between two clocks.
A rule of its own in `PublishRights` would have needed all that again. Reading has no certified time in an idle partition, so there each node goes by its clock.

## The governance log

It names every topic, list, app and proposal, and the library replays it for a topic's terms, for every refusal, after a recovery or a change of keys, and every two seconds in a gateway.

| Option | Trouble |
|---|---|
| Let guests read it, and say so. | The forwarder would still list all 18 topics. |
| Serve the chain with other batches' bodies left out. | A replay needs them all, if only to number the partitions. Nothing would show that a grant or a revocation had not been left out. |
| A certified tree of rights in each checkpoint. | Proof of absence too, but a new signed format in three verifiers, and a checkpoint for each grant. |
| Each node writes the guest's excerpt, and the client counts equal ones. | Chosen. Placements are still proven, so P10 rests on no count. |

The client makes an ordinary `Catalog` of the excerpt, whose lists name the guest or nobody. So look-ups, refusals, positions and the gateway run unchanged, and the gateway needed two lines.
The price is that a guest asks every member where a full app asks one, and that a topic's terms are f + 1 members' word.

A proof of absence (P4) needs a log that reaches its checkpoint and has not ended the ID. The height of the (f + 1)th highest equal answer gives that. An excerpt has no revisions, so where a checkpoint remembers ended rows that may cover the guest's ID, the proof
is not taken, and the outcome is reported as unknown. A guest believes that it has expired only from a quorum, since an honest clock may be wrong.

## Positions

Registers lie in one topic for all of a member's apps, and reading an earlier value fetches a batch, with whatever else is in it. Filtering batches would break their proofs. So each guest has two topics of one partition.
The first grant creates them, because a guest may write no command, and the member's courier may not be among its creators. They are made after the motion's other changes: those were given their partition IDs beforehand, and would have shared them.

## Encrypted topics are refused

A right to a key must end with a step of the key's chain, and steps come from records in the log. An expiry is no record. A guest that seals would also have to follow that log. A clear refusal seemed better than a key that outlives its credential.
To add it, the member's node could log an ending at each expiry, and the excerpt would need the topic's grants without the other readers' names.

## Tests

`simulate --guests` has guests whose rights come and go, one that expires, steady readers and publishers on the usual topics, and one that puts every question about every topic. Its audit works rights out from the decisions, without the product's table.
The first sweep failed 17 of 150 mixed seeds. All were the audit's own mistake: it is one for each group, and only group 0's had been told of the grants. With that mended, those 150 passed, and so did 120 fresh ones.
Two of nine planted bugs first got past their stories. The liar that smuggled an expired guest's slice also named an old governance height, and was refused for that. And one new client is too few to meet a liar's excerpt first.

On real nodes of the previous release, a guest's handshake is refused as malformed, and the previous library refuses its profile.

## What is left

- After a recovery, a guest's client never learns that it lies long past, since the excerpt has no plans. So it goes on treating a missing position as one that may have been lost. [KN-49](bugs/bug-kn-49.md) has since mended that.
- A guest cannot draw further publisher rows from its member's stock, and the gateway assumes the least budget for it.
- `tally lag` by a full app does not look into guests' registers, and the console does not show grants.
- A guest's two topics stay after its revocation, until a quorum deletes them.
