# OPS-1002: a recovery that loses a group's position, and keeps its backlog, makes the group skip that backlog in silence

**Who found it.** A model that tested the operator's tools and had not written them.

**The promise.** C41 says that a reader which returns skips nothing, and fails with `POSITION_EXPIRED` if its positions are gone and its start is the end. R7 says that no subscriber crosses a loss in silence.
The gateway's guide says that a consumer is never given an offset by which it would skip records unawares, and gives the partition's start to a group that "may have had" an offset.

**How it showed.** A native group (`tally subscribe --group`) and a librdkafka group ran on their default settings, which start a new group at the end. Each read ten messages, had its position confirmed, and stopped.
Then 1,000 further messages were acknowledged. All machines were lost, and the members recovered from their cold stores by the guide. The plan showed no loss, and the log held all 1,000 messages.
When the two groups were started again, each began at the end of the log, and skipped all 1,000. The reader printed no warning, and the gateway logged none.

It takes a group whose first save in that partition is newer than what the recovery keeps of the member's registers. With cold history on its default settings, that can be any group of the last day.
A busy topic is uploaded within five minutes, while a quiet partition of the registers waits 288 times as long. With `BACKUP=1` the script shows a second way, without stores.
The registers lie in one group of nodes and the topic in another, and only the first is recovered, from backups. The topic has then lost nothing at all.

**The control.** With `CONTROL=1` the members recover from their own disks, and both groups read the whole backlog.

**The cause.** `GroupPositions.hasRecentLoss` knows two reasons for which a missing position may have been lost: an expiry, and a write by a revoked key. A recovery is not among them.
A register whose writes were all lost looks like one that was never written, and a table that went back lacks the row or the partition. So the group is taken for a new one.
The certificate of the next write to the register already names the recovery, as the gateway's claim uses it. A table that was last written before that recovery, or never, could be marked as an expired one is.

**Fix, test and cost.** See [CONN-1002](bug-conn-1002.md), which has the same cause.
