# OUT-5: librdkafka could not look up a time in a busy partition

**Who found it.** A model that tested this part and had not written it.

**How it showed.** `offsets_for_times` was allowed 60 s, and failed after 5 s with `NOT_LEADER_FOR_PARTITION`.

**Cause.** The gateway gave up on the answer, and counted on a retry that librdkafka does not make in this call.

**Fix.** Its request now waits until the search has ended.

**Tests.** `SlowReadersTest#librdkafkaGetsTheAnswerToALookUpByTimeThatTakesLong`.

**Cost.** That connection's later answers wait too.
