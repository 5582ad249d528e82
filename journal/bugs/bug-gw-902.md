# GW-902: a new group that assigns itself partitions reads old records of an added one

**Who found it.** A model that tested the gateway and had not written it.

**How it showed.** After a monitor had filled the tables with notes, such a group with `latest` got 10 of 10 records from before its time. It is what is left of [OUT-7](bug-out-7.md).

**Cause.** Since the fix of [GW-802](bug-gw-802.md), only a consumer that joins its group displaces older notes.

**Fix.** None yet, so it is open. A budget of displacements for each day is left to try.

**Tests.** `TableNoteTest#aConsumerThatAssignsItselfPartitionsIsNotedInAFullTable` is marked as expected to fail.

**Cost.** None.
