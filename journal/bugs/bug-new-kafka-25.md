# NEW-KAFKA-25: after one timeout, a refused record stalled a librdkafka producer, or ended it

**How it showed.** A tester of the clients found it, on real processes. Once a producer had been told to retry anything, a record that was too large held up those behind it for up to 50 s.
In a storm with such records five producers ended with the fatal error "rewound sequence number". Nothing was lost or doubled.

**Cause.** The refusal was put off once, as it must be, but the batch behind it was called out of order. At that librdkafka raises its epoch, so the large batch came as a new one, and was put off again.
If the batch behind had been retried before, librdkafka took that answer for a broken broker.

**Fix.** A client with a name other than Java's gets `NOT_ENOUGH_REPLICAS` for a batch that is out of order behind one that has just failed. It raises its epoch at the refusal itself.
A batch that skips numbers behind an acknowledged one, or that comes again alone, is still called out of order.

**Test.** `RefusalsTest`, which fails without the fix.

**Cost.** None.
