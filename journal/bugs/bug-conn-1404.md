# CONN-1404: a standby whose clock was behind called a logged kafkajs retry out of order

**Found by** a model that tested the gateway and had not written it, on 4b8dffdf1.

**How it showed.** The holder died before it had answered, and the standby was 90 s behind. The retry got `OUT_OF_ORDER_SEQUENCE_NUMBER`, although its record was logged.

**Cause.** A timestamp counted as given anew only within a minute of the gateway's clock, which is corrected only if it is ahead.

**Fix.** `ProducerState` also accepts one within a minute of the certified time. That time alone would not do, because it stays ahead after the members' clocks have been.

**Test.** `WrongDateTest#oneThatIsBehindRecognisesARetryThatIsStampedAnew` fails without the fix, and the tester's script now passes.
