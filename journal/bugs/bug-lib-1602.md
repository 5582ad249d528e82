# LIB-1602: after a takeover, a native reader started beside Kafka's consumers

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** The holder was frozen, and its standby took over. A native reader started while the group's consumer still waited at the holder, and both got all 20 messages.

**Cause.** The roll call listed only groups in which a consumer had joined the new gateway.

**Fix.** It also lists those whose consumers are awaited. The gateway has only the hashes of their names, so that hash now stands for a reading of any topic.

**Test.** `GroupThroughFaultsTest#aConsumerThatIsAwaitedKeepsANativeReaderOut`.

**Cost.** The refusal of [LIB-1601](bug-lib-1601.md) begins at the takeover, and lasts for a session if the consumers have died.
