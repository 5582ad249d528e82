# CONN-1112: a monitor's question deleted a running group's start

**Who found it.** A model that tested the fix of [GW-805](bug-gw-805.md) and had not written it.

**How it showed.** Another client with the same ID asked for the watermarks just after the group began. The group then skipped records at a restart of its gateway.

**Cause.** A mere look-up of the start withdrew the note.

**Fix.** Only a fetch counts, and it [lowers the note](bug-conn-1111.md).

**Test.** `StartWatchTest#aMonitorThatLooksUpBothEndsChangesNothing`.

**A demand that this fix dropped.** Before it, no end was noted while another connection of that name had looked up the start, and a second checker missed that in `StartWatchTest`.
It matters if a member with `earliest` has looked up the start and has yet to fetch, while a stranger begins at the end. A rebalance just then made the group skip its backlog.
The rule is back for a connection that has looked up the start alone. It ends once that connection fetches or looks up the end. `#norIsItWhileAnotherConnectionHasLookedUpTheStartAndHasYetToFetch` has the old demand, and fails without the rule.

**Cost.** A group with `latest` gets no note if a client of its name asks for the start and nothing else, between the group's question for its offsets and its first fetch. Until it commits, it then behaves as in Kafka, which is [GW-805](bug-gw-805.md).
