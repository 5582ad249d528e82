# Publisher IDs that end

A partition remembered every publisher ID for ever, at about 600 bytes each, and a member could have 5,714 in every partition. So one app could exhaust every
node's heap, also across restarts. A job that ran `tally publish` each minute locked its whole member out in four days, a stolen app did it in seconds, and revoking
it gave nothing back. Each checkpoint also sorted and hashed the whole table on the replica's thread. The rules are now in
[protocol.md](../docs/reference/protocol.md#publisher-ids).

## When a row may go

Exactly-once has no time limit, so a row may go only when the chain itself refuses the ID for ever. Kafka's way, forgetting an idle producer, would let a
lying leader replay a signed first slice. An ID therefore carries its own expiry, and revoking or retiring ends it by governance height.

A replica may adopt a checkpoint before it has that governance height, and the store has no rules at all. So the checkpoint lists the rows that go, as a bit set.

Revocations were kept by member's name. A successor in the seat could have issued the same credential again and replayed slices whose rows had gone. Endings now bind the seat.

## Proving absence

"Remove a row a minute after its expiry" fails just when it is needed: after a long outage the first checkpoint would remove the row, and prove nothing. So one
checkpoint notes its time and a later one removes. The store also finds the first checkpoint after any time, with its table, so the proof lasts as long as the retention.

An idle partition that never logged the ID makes no checkpoint, and the outcome stays unknown. We could have let a waiting slice make one due, but "due" would then no
longer be a function of the chain.

Two guesses were wrong, and the simulator showed both. The client first gave a message up when f + 1 members called its ID expired; a seed with two wrong clocks
among four members made that a false failure. Now no number of refusals ends a message. And a slice over its budget first waited like any other, so it was logged when room came
free a second after its publisher had been told that it was refused. It is now refused at once.

## Memory

| Option | Why not, or what it cost |
|---|---|
| Rows on disk | The replica does no I/O, and looks a row up for every slice. |
| One flat budget | 64 is all that thousands of partitions can afford, but a shell loop of 33 commands would then fail on a new exchange. |
| Dividing a pool by the partitions that exist now | Liars could shrink everyone's budget by creating topics. |
| **64 at least, more for an exchange's first partitions, and a quorum's say** | Chosen. The extra is about 90,000 rows a member in all. |

A row's key is 32 bytes whatever the app's name, so the store no longer numbers IDs, which it could never forget. It numbers apps, up to a bound. The price is
on disk: a block's start has 48 bytes a row where it had about 10, and a slice in the journal has its instance and expiry, up to 15 bytes. We have not measured what that does to the benchmarks.

On seven real nodes, 189,000 rows in 3,000 partitions, half of them under a name of 240 characters, took a node's live heap from 42 to 69 MB, and to 67 after a restart. That is 143 bytes a row.

## When a chain's time has run ahead

Clocks that dated one batch a day ahead made its partition refuse every expiring ID for a day. Homes still took the slices, so its leaders were replaced in vain.

| Option | Why not |
|---|---|
| Let the chain's time fall again. | An ID whose row has gone would be taken again, against P4. |
| Refuse only the IDs that a checkpoint has removed. | It mends one stray batch. An error that lasts two minutes makes such checkpoints. |
| Every publisher first asks for the partition's time. | A round trip for each partition at every start, for a fault that most exchanges never have. |
| **A refused publisher dates its next ID from the certified head.** | Chosen. The rule for IDs is unchanged, so nobody can lengthen a life by it. |

The refused message needs a proof of absence, and so a checkpoint, and a time that stands still makes none due. So one is called for, with its parent's time. A batch of records may always bear that time, but a checkpoint may only
if it is over 60 s ahead. Otherwise a liar could date a batch 30 s ahead and have a short retention trimmed by it. The [threat model](../docs/threat-model.md) lists what is left.

The Kafka gateway dates its own IDs, so it follows the same rule: after a batch has failed, it reads the partition's certified head, and new runs there take IDs that are dated from it. It does not store that time.
A run's ID is in the handover log already, so a successor recognises retries as before, and learns the time at its own first refusal.

## The cost of a checkpoint

A tree over all rows needs either a hash for each node, which doubles the memory, or hashing again whenever a row is inserted. Each member's rows are hashed in one pass
instead, and the hash is kept until one of them changes. An app can make a checkpoint cost one pass over its own member's budget: 3 KB in most partitions, and 49 KB at most, unless a quorum has raised it.
A false checkpoint costs no hashing of rows after the first. The proof is the member's rows in full, which is also what shows that an ID has none.

With one app's tables full in 32 partitions of 1 s retention, and 64 empty messages a second to them, the replica's thread was 10% busy before, with 5,700 rows a partition, and
1% after, with 1,024. Against empty tables it was 1% and 2%. These are single runs on a shared machine.
