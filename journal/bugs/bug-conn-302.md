## CONN-302: the guide's MirrorMaker logs aborted transactions as real records

- **What happens.** With `read_committed`, the old Kafka gave 11 records. The exchange gave 21, among them all 10 that had been aborted. They are certified, and nothing tells them from the others.
- **What it takes.** No fault. The old topic's history has an aborted transaction. Step 1 has apps give up transactions, which does not change that history.
- **Promise.** from-kafka.md's "It runs as it is" for an app that consumes. K43 does not speak of it. By MirrorMaker's defaults, the same should happen between two Kafkas.
- **Cause.** The file in step 3 of `docs/guides/from-kafka.md` leaves MirrorMaker on `read_uncommitted`.
- **Fix.** Add `customs.consumer.isolation.level = read_committed`. The control does so, and got just the 11. The script takes the file from the checkout's guide.
- **Runs.** 2 of 2.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
