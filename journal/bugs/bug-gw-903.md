# GW-903: a Kafka client did not go on while the holding gateway was cut off (open)

**Found by** the full checks. `LibrariesThroughFaultsTest#whenGatewaysWithLoginsAreCutOff` failed in one of three, on fde5c8c92.

**How it showed.** One client never read the record that it was to send and read while the holder was cut off from the members.

**Cause.** It is not known. The test is unchanged, and has no mark, because it does not fail every time.
