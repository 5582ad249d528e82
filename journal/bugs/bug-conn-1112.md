# CONN-1112: a monitor's question deleted a running group's start

**Who found it.** A model that tested the fix of [GW-805](bug-gw-805.md) and had not written it.

**How it showed.** Another client with the same ID asked for the watermarks just after the group began. The group then skipped records at a restart of its gateway.

**Cause.** A mere look-up of the start withdrew the note.

**Fix.** Only a fetch counts, and it [lowers the note](bug-conn-1111.md).

**Test.** `StartWatchTest#aMonitorThatLooksUpBothEndsChangesNothing`.

**Cost.** None.
