# Comparing two commits

**The problem.** Figures of two commits were compared by hand, from single runs, and a node's CPU for a message mixed a large fixed cost with a small one for each message. A frozen node also lent its cores to the others, which flattered every fault.

| Question | Options | Choice |
|---|---|---|
| Whose generator runs the old commit? | This checkout's, or its own | Its own, since the client library and the wire protocol belong to the commit. So the comparison reads only `report.json`, and works out steps and costs from the series by second, which old reports have too. |
| How are nodes pinned? | `taskset` before each node's command, or from outside | From outside, by looking at the descendants four times a second. That pins commits which have no `--pin`. A restarted node runs unpinned for up to 250 ms. |
| How is the capacity found? | One run of steps, or a search over runs | Both. Steps take one run, but are coarse, and an overloaded step spoils the next. |
| Which bytes count as written? | `wchar` or `write_bytes` of `/proc/PID/io` | `write_bytes`, because `wchar` counts sockets too. It is 0 on a tmpfs. |

The fixed cost is the intercept of a line, and a node's pace stretches under load, so it depends on the rates that are fitted. Compare it only between runs of one workload and scale.
