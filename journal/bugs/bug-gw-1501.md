# GW-1501: after a long outage, a Java producer without idempotence failed its sends for 20 s more

**Found by** a model that tested the fix of [GW-701](bug-gw-701.md) on real processes and had not written it.

**How it showed.** After an outage that outlasted the delivery timeout, each of five producers lost 514 to 918 records that it sent afterwards.

**Cause.** That second fix made a new batch wait for four tries, and each expired before its fourth. [That page](bug-gw-701.md) has the mend and its test. The tester then saw 16 kinds of producer pass.
