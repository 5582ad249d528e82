# A recovery reads a list of sources

**Problem.** `supply` and `rescue` read one data folder, the one that the configuration names. A member whose folder was damaged, or on a lost branch, had to move it away, report from an empty one, move it back, supply,
and swap the two again before it enacted. The guide said so nine times, and a missed swap could give up whole logs. It also had operators copy a folder without its index, and edit `cold` out of the configuration.

**What is built.** `tally recover set-aside` renames the folder after the recovery's number. `Supply` and `Rescue` read the node's own folder, those that were set aside since the last recovery, and any that `--from` names.
The old ones are opened through an overlay, so no byte of them changes. Where a source has damage, it is read once more with a new index, and the whole supply is repeated while that gets further.
The file's format is unchanged. With one sound folder its parts come in the same order as before.

| Question | Option | Why not |
|---|---|---|
| Where does the old folder go? | Into a subfolder, which would work on a mount point | It takes one rename for each file, so a crash leaves half a folder that looks like rot. |
| | **Beside the data folder** | Chosen. One rename. On a mount point the command refuses, and names `--from`. |
| Which step sets it aside? | An option of `report` | One remedy runs `enact` between the two, and another needs no report. |
| | **A step of its own** | Chosen. |
| Which old folders count? | All that lie there | The next recovery would list the same loss again, and `rescue` would hand out messages that were already sent again. |
| | Those with this recovery's number | An attempt that is given up and repeated under a higher number would lose them. |
| | **Those with a number above the last enacted recovery** | Chosen. |
| Who takes cold history? | Every source | An overlay would have to hold all that the store has gained since a backup. |
| | **The node's own folder** | Chosen, unless that is empty beside a folder that was set aside. The store may then hold the very branch that it was set aside for. |

**Wrong guesses.** The first version learned the last recovery from the plan, which lists an earlier one only if a kept certificate is of its views. After two recoveries with no message between them, `rescue` wrote the
same messages twice. It now also asks the member's own report. And one pass over the sources was not enough: a backup had the rotten batch, the damaged folder had what followed, and only a second pass joined them.

**What it did not gain.** The review expected 500 lines fewer, and one module for all of a recovery. The code grew by about 350 lines, since it now does what operators did, and it still lies in four modules.
The guide went from 31 KB to 8, but 22 KB of rare cases moved to a reference page. The simulator calls `StoppedReplica` directly, so it does not run `Supply`.
