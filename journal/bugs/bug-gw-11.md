# GW-11: with a revoked credential, consumers hung in silence and idempotent producers only timed out

**How it showed.** After the gateway's credential was revoked, `poll` said nothing for 75 s, and a new idempotent producer got a timeout.

**Cause.** Only a failed publish told the gateway of the revocation. A subscriber's error became one that clients retry, questions to the members look like an outage, and the claim retried its write for ever.

**Fix.** `GatewayApp` keeps the revocation. Subscribers, queries, batches and the claim report their errors to it, and it reads the governance log at "unavailable", or when the claim has had no answer for 5 s. From then on every use of a partition gets
`TOPIC_AUTHORIZATION_FAILED`, and the claim fails whoever waits for it, so groups get `GROUP_AUTHORIZATION_FAILED`.

**Test.** `RevokedGatewayTest`, on real processes.

**Cost.** In an outage the gateway has one more question to the members open.

**Second reading.** By reading only: a batch that was under way at the revocation gets a timeout first, and the final error only when it is sent again. An interrupted consumer starts again and meets the kept revocation. Nothing was found.
