# LIB-213: a listener that threw stopped a client of a `ClientRuntime`

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** With an `onUsing` that threw, it read nothing in 30 s.

**Cause.** The turn runs in the socket's callback, so the exception closed the connection.

**Fix.** All calls of the listener and the handler pass one guard, which logs the failure.

**Tests.** `FailingHandlerTest#aListenerThatThrowsEndsNoConnectionOfASharedRuntime`.

**Cost.** None.
