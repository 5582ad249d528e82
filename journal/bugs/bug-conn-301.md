## CONN-301: when a second team follows from-kafka.md, the first team's copy stops and both topics are doubled

- **What happens.** Two teams of one member each copy a topic from their own Kafka, with their own app, gateway and MirrorMaker. Once the second MirrorMaker starts, the first team's new records are never copied, and both topics get every copied record twice. Of 200 `orders` the exchange had 100, in 200 records. Of 200 `invoices` it had all, in 400 records. Neither MirrorMaker logs an error. The guide's test for a finished copy, an end that no longer changes, is met, so the first team would give up its old cluster.
- **What it takes.** No fault. Only the addresses and the topic's name in the guide's file were changed.
- **Promise.** K43 and K23, and the file's own "A record is logged once".
- **Cause.** Step 3 of `docs/guides/from-kafka.md` has every team call its cluster by the member's name. MirrorMaker then keeps its settings in `mm2-configs.customs.internal`, and its progress in `mm2-offsets.customs.internal`. The gateway opens those topics to all of the member's apps (`TopicAdmin.commandOf`), but gives each app its own groups. So each MirrorMaker leads a group of its own, and both run whichever settings were written last. On one Kafka they would share a group, and by reading only the stop would happen. Those names are also common ones, which a rival can take first, although the guide suggests otherwise. That was not run.
- **Fix.** Give each move its own name, as in `clusters = customs.billing` if MirrorMaker takes that, or set `exchange.config.storage.topic`, `offset.storage.topic` and `status.storage.topic` to `MEMBER.APP.…`. The names that the guide gives for Connect (`customs.connect-configs`) have the same flaw, by reading. To make it safe without the guide, the gateway could keep a new `mm2-configs.*` topic to the app that creates it, so that the second team is refused aloud. All of this is untried.
- **Runs.** 2 of 2, with the same counts. The control, with one MirrorMaker, copied 200 of 200 once.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
