# GW-903: a Kafka client did not go on while the holding gateway was cut off (open)

**Found by** the full checks. `LibrariesThroughFaultsTest#whenGatewaysWithLoginsAreCutOff` failed in one of three, on fde5c8c92.

**How it showed.** During the takeover, the kafkajs consumer ended for good with "Failed to find group coordinator", an error that it does not retry.

**Cause.** Why no gateway named a coordinator just then is not known. The test is unchanged, and has no mark, because it does not fail every time.
