# CI-202: a race in kafkajs failed a test of the gateway

**Who found it.** A model that ran the full checks of e5fc271fd and had not written it.

**How it showed.** In `KafkajsThroughFaultsTest`, one of 400 sends with keys, eight at a time, failed with "Broker not connected". Nothing was lost or doubled.

**Cause.** It is in kafkajs 2.2.4, by a reading of its source. After a connection closes, it makes a new seed broker, which counts as connected once its socket is open. Its table of requests is set only when ApiVersions has been answered.
Another send that begins in between gets an error that is not retried. That takes only a broker whose answer takes any time at all.

**Fix.** The scripts' rig makes kafkajs count a broker as connected only once it has the versions, so the second send waits. No assertion, fault, count or time has changed.
To excuse that error in the test would have been looser. Apps with concurrent sends can still meet it, with any broker, and are told that the send failed.

**Test.** `KafkajsThroughFaultsTest#busyProducersLoseAndDoubleNothingAndNoSendWithKeysFails`.
