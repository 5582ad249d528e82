# NEW-CLIENT-40: a message that was sent after its topic's creation failed with `NO_SUCH_TOPIC`

**How it showed.** A tester of the clients saw it by reading, and a test confirmed it. A message was waiting for the look-up of a topic that did not exist. The topic was created, a second message was sent, and both failed.

**Cause.** Later messages joined the look-up that was under way, whose answers were older than they. A subscriber's calls already had a look-up each.

**Fix.** A denial fails only the messages that were there when the look-up began. The rest get a new one.

**Test.** `RacesWithCreationTest#aMessageThatIsSentAfterTheCreationDoesNotFailWithAnEarlierOne`, which failed before the fix.

**Cost.** A message to a topic that does not exist may wait for two look-ups.
