# CONN-1111: a group with `earliest` was given the end

**Who found it.** A model that tested the fix of [GW-805](bug-gw-805.md) and had not written it.

**How it showed.** A slow consumer was taken for `kcat -o end`, which had the same client ID, and skipped its backlog at the next rebalance. And a group that had stopped while its gateway was down kept its start, so a later consumer with `earliest` got nothing. No release had this.

**Cause.** A wrong note was withdrawn only within 2 s, and nothing ended the run of consumers that never came back.

**Fix.** For 30 s, the lowest offset counts at which any client of that name begins. A gateway that has been well for 30 s, and awaits no consumer, ends the runs of all groups without members.

**What remains.** A consumer with `earliest` that joins sooner than that is taken for one that has lost its session, so the second half of the script, which waits 15 s, still fails. With the same client ID the two send the same bytes.
`ResumedOffsetsTest#aGroupThatChangesToEarliestWhileItsGatewayIsDownGetsItsBacklog` is marked as expected to fail.

**Tests.** `StartWatchTest#aStrangerThatBeginsAtTheEndIsNotTakenForAGroupThatBeginsAtTheStart`, and `TableNoteTest#aRunsStartOnlyFallsAndEndsWithItsGroup`.

**Cost.** A group with `latest` can be given old records at a rebalance, if a client of its name began at the start within those 30 s.

[GW-1701](bug-gw-1701.md) has since made that time as long as a consumer may take between two polls.

**A try that failed.** The claim was made to list each group's client IDs, and a group whose members all came with other IDs had its run ended. The marked test then passed, given a new client ID.
But a consumer with `latest` that is replaced while its gateway is down looks the same if each process has its own ID. It went on at offset 22 in place of 11. That is the more common story, so the change was dropped.
`ResumedOffsetsTest#aGroupWhoseConsumerIsReplacedWhileItsGatewayIsDownSkipsNothing` keeps it.

**The rest was fixed later,** by [naming the reading connection](../naming-the-reading-connection.md). A successor is told of no offset, and is sent back only if it begins at the end. The marked test passes, and so does the one of the replaced consumer.
