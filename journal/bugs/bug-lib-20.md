# LIB-20: a handler's `Error` stranded the messages behind it

**How it showed.** A handler threw an `AssertionError` on the first of three messages, and was never given the others.

**Cause.** What the handler threw ended `SubscriberEngine.drain`, and only a new delivery began it again.

**Fix.** It asks for itself again in a `finally`, which also covers `onGap`, `onError` and checked exceptions.

**Test.** `FailingHandlerTest`, on real nodes.

**Cost.** None.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.
