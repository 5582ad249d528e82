# CI-1655: a test counted its own network's delay against the gateway

**Found by** a full run of the tests, after [a fix](bug-new-kafka-70.md#sessions-show-where-an-id-was-passed-on) had shifted the simulator's random draws.

**How it showed.** In `BusyRegistersTest`, one producer took 4.32 s, and the limit is 3 s.

**Cause.** A trace showed that its first request was on the way for 4.26 s, in which the gateway was idle. `KafkaLink` delays one request in 500 by up to 6 s, so the test could fail at any change.

**Fix.** The test leaves out the time for which that link has held its requests. Its seed, load and limit are the same.
