# GW-802: a monitor that only asked for offsets wrote to the registers in every round

**Who found it.** A model that tested the gateway and had not written it.

**How it showed.** Asking about 48 groups in 400 topics wrote 350 KB each time. The fix of [OUT-7](bug-out-7.md) caused this, and no release had it.

**Cause.** Each question noted a first start. There were more than the tables keep, so each round displaced the last.

**Fix.** Only a connection on which a group has been joined displaces notes. Others get one while there is room.

**Tests.** `TableNoteTest#aMonitorsQuestionChangesNothingInAFullTable`, and the script that showed it.

**Cost.** While a table is full of notes, a new group whose consumers assign themselves partitions may read an added partition from its start.
