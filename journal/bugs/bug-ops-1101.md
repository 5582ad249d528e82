# OPS-1101: `tally status` said that a node with a wrong clock or a full disk votes

**Found by** a model that [went through the tools' answers](../checks/what-the-tools-answer-in-doubt.md).

**How it showed.** One of four nodes had a clock 120 s behind, or 1 MiB free. `tally status` exited 0 and showed `yes` under `VOTES` for all, which is the guide's sign that the next member may stop. Only its last lines said that three can vote.

**Cause.** The column and the verdict had a rule each.

**Fix.** Both go by `GroupHealth.countsOn`, and so does `--summary`. A stray clock is named if most members agree. A first version blamed the two true clocks of four when the other two were wrong.

**Test.** `ManyNodesTest#aNodeWithAWrongClockOrAFullDiskIsNotShownAsVoting`.
