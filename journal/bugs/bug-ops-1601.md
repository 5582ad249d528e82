# OPS-1601: a shorter retention of the registers made running groups lose their positions

**Found by** a model that tested the operator's tools and had not written them, on real processes, in two runs of two. A quorum passed `tally propose retention customs.registers 40s` while a gateway and a reader ran. 150 s later `tally lag` showed no group, the restarted reader got all 100 messages again, and the Kafka group's commit of 60 had become 0. The guide advised shortening that retention.

**Cause.** A process renews its positions 32 times in the retention that it last saw, and looks at the terms only when it renews. With the usual 30 days that is every 22.5 hours, so anything shorter expires first. The gateway's claim is renewed daily, whatever the terms, and nothing renews by a limit by size.

**Options.**

| Option | Why it was or was not taken |
|---|---|
| Each process looks at the terms every minute | A table that is already older than the new retention goes at once, and is lost if its process stops before its next look. And 15,000 apps would ask a quorum of group 0 250 times a second. |
| Nodes apply a shorter retention to registers only after a day | It is exact, but it changes the rule of trims in the core, and holds the room back when it is needed. |
| No decision can shorten it that far | Taken. Two days outlast every renewal, and still free 14 parts in 15 of the room. |

**Fix.** From level 3, a `SetRetention` is impossible if it shortens what `MEMBER.registers` is sure to keep to under two days. For `MEMBER.brief-registers` the bound is the 30 minutes that its users count on. With a limit by size, the least age counts. A log of level 2 keeps its verdicts, so the bug stays there until the members vote for level 3.

**Rerun.** On real processes, the first case now ends at the proposal: "Nothing was proposed, because running apps would lose what they keep in 'customs.registers'."

**Cost.** A member that wants less must create the topic with that retention. Its apps then see those terms from the start.

**Tests.** `ThirdLevelTest#noNewRetentionLetsRegistersExpireUnderRunningApps` fails in four cases without the fix.
`BusyRegistersTest` used to shorten the retention to four minutes, and now creates the topic with four minutes. Its limits and its workload are the same.
