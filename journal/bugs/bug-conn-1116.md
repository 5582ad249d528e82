# CONN-1116: after kcat has read a topic, a new group with `latest` gets its whole history

**Who found it.** A model that tested the fixes of groups and had not written them. By reading, the fix of CONN-1111 brought it in.

**The promise.** The gateway's guide says that a group which has begun at the end goes on at the offset from which it first fetched.

**How it showed.** A new librdkafka group on its defaults began at the end of a partition with 100 records. Five seconds later, `kcat -C` read that topic from its start. At its next rebalance the group got all 100 old records, in both runs. No fault is needed, and nothing is skipped.

**The control.** When kcat had another client ID, the group got none of them.

**The cause, by reading.** For 30 s, `StartWatch` lowers a group's note to the lowest offset at which any connection with its host and client ID has begun. Both clients have the default ID `rdkafka`.

**At first** it stayed open, as the cost of the fix of [CONN-1111](bug-conn-1111.md). No fix has been tried. No fetch shows which of two clients of one name is the group's, so the gateway errs towards reading again.
`StartWatchTest#aLateStrangerThatReadsFromTheStartSetsNoGroupBack` is marked as expected to fail.

**Fix.** Only a connection that has named the group counts, after [naming the reading connection](../naming-the-reading-connection.md). The test is `GroupStartsTest#aStrangerThatReadsFromTheStartSetsNoGroupBack`.
