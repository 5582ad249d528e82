# GW-902: a new group that assigns itself partitions reads old records of an added one

**Who found it.** A model that tested the gateway and had not written it.

**How it showed.** After a monitor had filled the tables with notes, such a group with `latest` got 10 of 10 records from before its time. It is what is left of [OUT-7](bug-out-7.md).

**Cause.** Since the fix of [GW-802](bug-gw-802.md), only a consumer that joins its group displaces older notes.

**Fix.** A note that finds no room waits in memory, in `UnstoredNotes`. When its asker fetches from the topic, as no monitor does, it displaces an older one before that fetch is answered.
A budget of displacements for each day was not built, since the monitor would have used that up too.

**Tests.** `ResumedOffsetsTest#aGroupThatAssignsItselfPartitionsIsKnownToBeNewThoughAMonitorHasFilledTheNotes`. It replaces a marked test of `TableNoteTest`, which demanded the opposite of `#aMonitorsQuestionChangesNothingInAFullTable` of the same call.

**Cost.** Up to 32,768 notes in memory for each app.
