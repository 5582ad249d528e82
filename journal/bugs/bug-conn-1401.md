# CONN-1401: a group that MirrorMaker passes over skipped records when it moved

**Who found it.** A model that tested the clients and had not written them.

**How it showed.** With the guide's settings and no fault, three librdkafka groups with `latest` were moved while 20 records were published. One got them all. One named `connect-billing`, and one that had never committed, got none.

**Cause.** A group [counted as moved](bug-kc-1.md) only once MirrorMaker had described it. That leaves out groups without a commit, and by default those of Connect's sinks.

**Fix.** The guide's settings now include the sinks' groups, so their offsets are copied. And the guide has always had the operator describe each group at the gateway before it starts there. Once MirrorMaker has run for the app, that question now marks a group as moved if it has neither members nor offsets.

With that step added to the tester's script, all three groups got all 20 records, and a new group got none. Without it, the group that has never committed still misses the records. It then sends just what a new group sends, and would miss them at a restart on Kafka too.
To give every group the start while MirrorMaker runs would send each new one with `latest` through the whole history.

**Test.** `ResumedOffsetsTest#soDoesAGroupThatOnlyItsOperatorHasLookedForDuringAMove`.
`#andOneThatNobodyHasLookedFor` is marked as expected to fail. Its group sends what the new group of the first test sends, and needs the other answer, so no gateway can pass both.

**Cost.** In such an app, a new group that somebody has described before its first start reads the copied topics from their start.

**How it left the list.** [A second check](../outside-the-promises.md) found that the client brings it about, and that Kafka's own broker does the same. It is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves). `ResumedOffsetsTest#aMovedGroupWithoutACommitGoesByItsOwnSettingUntilItsOperatorResetsIt` has taken the marked test's place. The guide now has the operator reset such a group's offsets, in place of the rule that went by a tool's question.
