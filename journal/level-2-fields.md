# The fields of level 2

## The problem

All nodes stop together only once, for level 2, so it is the cheap moment to change a format. But a field that nothing reads is never tested, and is
frozen all the same. So each field below has its place settled, and is written only by the change that also uses it. Level 2 may change until it is released.
After that, the same places serve a later [level](format-levels.md).

## How a structure says which layout it has

Within a batch, the header's level decides. A structure that is also read alone, or before its header, takes a value that level 1 refused: a new type byte, the top bit of
a `u32`, or bit 62 of a `u64`. A value of level 1 always encodes to its old bytes, because it has been hashed.

## What is built

**Receipts that stop growing.** A receipt carried every change of the roster. In `ReceiptSizeTest`'s exchange of seven, each adds 1.7 KB.

| Option | After 8 changes | After 40 | What a verifier needs |
|---|---|---|---|
| All changes, as before | 16,273 bytes | 71,916 | The founding roster |
| None, and a new field for the epoch | About 2,400 (calculated) | The same | The very latest roster. The first key change would fail every auditor's script, where the guide says to update copies when convenient. |
| The latest eight, within 16 KiB of batches, and always the last | 16,273 | 16,276 | A roster at most eight changes old |

The last was chosen. It needs no new layout, since each proof of a change names its epoch, and it lets seven members each rotate once before any copy is too old.
It costs 14 KB for ever in an exchange that has had eight changes. If receipts' size comes to matter more than that slack, only the writer's two constants change.
Exports, evidence and anchored receipts are kept for long and made seldom, so they still carry everything.

**One change for many nodes.** `SeatChange` could always list a node for each group and keep the member's credentials. Only the command could not, so no field was needed.
A Merkle root of the nodes would give the proof a fixed size, where 142 nodes take about 20 KB (calculated). It was not built: the roster file would still have to hold every node, each file would need a
path for each signer, and receipts now leave such a proof out once another change follows it.

**Others.** Level 2 also has [further placements of a topic](growing-a-topic.md), [renewable publisher IDs and `AssignRows`](rows-without-a-vote.md), [an ID that all keys of an app share](positions-that-last.md),
[ageing by checkpoints](ageing-in-strides.md), and [a recovery's signatures on disk and on the wire](proving-a-recovery.md).

## What is settled, and not built

| Field | Place | Why it waits |
|---|---|---|
| A root of the catalog | A checkpoint whose first byte has its top bit set goes on with `topics u32, topicsRoot hash`. The leaves are the topics with their present terms, sorted by name, so that two neighbours prove an absence. | A client also takes added groups, rights, revocations, budgets and ended IDs from its replay. A proof of one topic alone would be a second way to know a topic, which recoveries could tell apart from the first. It also makes a checkpoint due after every change of a topic. |
| The hash of a log's summary | In the same form of checkpoint, after `RowRemoval` | Only a node that starts from cold history would read it. |
| The recovery's number in a slice | A `u16` after `SliceHeader.partition`, marked by that field's top bit | The padded request tree says it today. The change belongs with the next one to a slice's layout. |
