# The operator's tools, tested at 391f78ea3

All runs used real processes, four members and folders as cold stores, on crowded cores. No confirmed message was lost, doubled or reordered in a log. One find loses confirmed positions.

Most of the hour went on an older build, by a mistake: the checkout held jars that seem to be of 4b8dffdf1, and the rig does not rebuild. The finds and both upgrades were then run again on 391f78ea3. The long runs were not.

## Finds

| ID | What happens | Shown on 391f78ea3 | Control |
|---|---|---|---|
| OPS-1601 | After a quorum shortens the registers' retention, as the guide advises, a running gateway and a running reader let their confirmed positions expire. Their groups read everything again, and `tally lag` exits 0 with no group. | Twice | Passed |
| OPS-1602 | After a change of the seal by the guide, a sound store is called damaged. | Twice | Passed |
| OPS-1603 | A node that restarts during its second rotation of keys exits 2, with misleading advice. | Twice | Passed |

## What held on 391f78ea3

Each of these ran once.

- **Both upgrades, up to level 3.** An idempotent librdkafka producer, two Kafka groups and a lone native reader ran under about 50 messages a second. The upgrade from e5fc271fd also had a shared group. All 12,306 messages from e5fc271fd and all 7,800 from fd4d0370 were logged once and in order, at the acknowledged offsets. No group missed one, an old receipt and an old export verified, and the audit passed.
- **Going back.** At level 2, a node that this release had rebuilt started under e5fc271fd. The older build failed this.
- **A recovery from the stores alone,** after all four disks were lost. The checks of about 1,200 messages, `status`, `lag`, `export`, `audit`, `anchor` and `verify` passed.

## What ran only on the older build

Two long runs had a steady publisher and topics that trim. Their checks between the steps found no missing message and no wrong lag. Neither run reached its end, so the steady publisher's messages were never compared with the log.

- The first added a group, rotated keys in both groups, audited backups, recovered the added group from backups and stores, and replaced a member and a machine. It was stopped during a recovery of both groups.
- The second recovered with e5fc271fd, mixed the two releases, wiped a node, recovered again, took one node back, changed a node's key and an authority's, and replaced a member. It ended when an audit passed the rig's limit of 200 s. That audit had had 10 s of processor time in 180 s, and the cause was not established.

Two complaints in those runs came from the rig. It anchored receipts before their checkpoint, and it added receipts to a recovery's folder after `supply`.

## Leads, only read

- A gateway renews its claim once a day, whatever the registers' retention is. No renewal heeds a limit by size on the registers.
- A store's trim points keep the former seal until an audit's round mends them, and the notes of rescues keep it for good. A recovery from the store alone could not use them.
- Only one former seal can be named, so a second change has no safe moment while a topic is kept for ever.
- If `tally recover rescue` runs after publishing has resumed, it marks the topics that were created since as rescued. A later recovery that loses one would then let its segments expire without a rescue.
- `tally propose retire-publishers APP 1073741824` passes the guard for ranges, and retires the ID that the gateway's producers without idempotence use.

## What was not tried

Seven members, liars, buckets, full stores, a recovery with a loss and `rescue` were not tried. On 391f78ea3, neither were backups, restores from them, `doctor` or several groups.
