# OPS-10: `/ready`, the metrics and the alerts counted members with full disks as voters

**How it showed.** With two of four disks full `tally status` said HALTED, and a node with room answered `/ready` with 200. With one of four members
down `/ready` said that another might stop.

**Cause.** A node knew nothing of its peers' disks and clocks. `/ready` asked for a quorum, and not for one member more.

**Fix.** A heartbeat says whether its sender has room, and its time of day. The voters that a replica reports are the most that have room and agree on
the time, as in `GroupHealth`. The protocol itself does not use this. `/ready` needs more voters than a quorum.

**Test.** `VotersTest`, and `FullDisksHaltTest` on real nodes. `OperationsTest` expected 200 from `/ready` with one of four members dead, which is the
bug. It now expects the node to be unready for that reason, and not halted.

**Cost.** A heartbeat is 9 bytes longer, which changes its format. While f members are out, or say that they are, no node is ready.

**Second reading.** `VotersTest` fails with the old count. By reading, one liar of seven cannot keep `/ready` at no. Two of seven can, and so can one of four, and the answer is then true: they can halt
the group if another member stops. The changed `OperationsTest` is as strict, since "no member to spare" is the last reason that is tried. A node's own wrong clock was missed: see [NEW-OPERATOR-3](bug-new-operator-3.md).
