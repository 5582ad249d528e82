# NEW-KAFKA-30: a kafkajs record without a key is doubled if the client gives up on an answer unnoticed

This bug is open. It is what is left of [NEW-KAFKA-20](bug-new-kafka-20.md), and the author of that fix found it by reading.

**How it shows.** The gateway answers promptly, the connection stays open, and the client gives up all the same. That takes a `requestTimeout` well below the send's `timeout`, a request that arrives just as the client gives up,
or records that the app has been repeating on purpose. The retry goes to another partition, and is logged there too.

**Why it stays.** The gateway sees just what it sees when an app sends the same record twice: the same bytes, the next partition and its next number. So it must log both or refuse both,
and to refuse both would fail every app that repeats a record, without any fault. Records with a key are not affected.

**Test.** `MovedRetriesTest#aClientThatGivesUpEarlyOnAnAnswerThatIsHeldUpIsLoggedOnce`, which is marked as expected to fail.
