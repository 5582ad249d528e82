# KC-10: subscribers get a message that has no valid receipt (open)

**Found by** a model that read the documents for known bugs.

**How it shows.** A rogue app sends good tags with a bad signature. The message is logged and delivered under its true sender, and its receipt is unsigned.

**Cause.** On a topic's default terms, replicas check only their tags.

**State.** It is open. A fix is possible, and none has been tried.

| Option | What it takes |
|---|---|
| Check signatures by default | About 50 microseconds for each request at every replica. Existing topics stay as they are. `CreateTopic` compares this term, so a program that creates its existing topic at each start would be refused, unless that changes too. |
| Subscribers check them | The same for each slice at every subscriber. They would have to pass over a logged message, or stop at it. |

**Test.** `TagsTest#noSubscriberIsGivenAMessageThatCanHaveNoValidReceipt` is marked.
