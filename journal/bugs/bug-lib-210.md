# LIB-210: a handler's pause or close did not stop it

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** A handler paused at a message that it could not deal with, got 999 more, and saved past it. Another thread was publishing through the same client.

**Cause.** The pause waited behind the other thread's inputs, and the whole backlog was handed over first.

**Fix.** `Subscriber` sets its state at once, and the hand-over looks at that before each item. The input then brings the engine to that state. A full poll buffer stops the hand-over in the same way.

**What else was considered.** Letting a callback's input overtake the queue. That would reorder the sends of one thread.

**Tests.** `FailingHandlerTest#aHandlerThatStopsGetsNoMoreWhileAnotherThreadUsesTheClient`.

**Cost.** Three volatile reads and a look-up in a set for each message.
