# GW-903: a Kafka client did not go on while the holding gateway was cut off

**Found by** the full checks. `LibrariesThroughFaultsTest#whenGatewaysWithLoginsAreCutOff` failed in one of three, on fde5c8c92.

**How it showed.** During the takeover, the kafkajs consumer ended for good with "Failed to find group coordinator", 3 ms after a heartbeat had been answered with `NOT_COORDINATOR`.

**Cause.** kafkajs asks each of its brokers once for the coordinator, takes any failure for a refusal, and does not restart after that error. It is shown one broker.
So it stops whenever its connection ends while that question is open. The gateway brought that about in two ways.

1. For aiokafka's sake, it hung up right after each `NOT_COORDINATOR` to a client without a name (73dec53da). kafkajs asks for the coordinator at once, and raced the end of the connection.
2. A gateway that has lost its claim answers waiting heartbeats with `NOT_COORDINATOR`, and closed the connection at the next request, whatever it was.

The output does not say which of the two it was. The first guess, that no gateway had a coordinator to name, was wrong: the search always names one.

**Fix.** `RequestRouter` answers that question in every state. It hangs up on a client that is turned away twice without having asked, as aiokafka is, and then in place of the second answer.

**Tests.** `SearchForTheCoordinatorTest` has a case for each way, and both failed without the fix. `LibrariesThroughFaultsTest` is unchanged.
One case of `TopicsAsToldTest` demanded the end of the connection after the first refusal, which is this bug. It now demands that after the second.

**What it leaves.** A gateway that dies while it holds that question still stops the consumer. The cause is that of [GW-402](bug-gw-402.md), kafkajs's single broker, and the known issues list it there.

**Runs.** With the fix, that case passed in all of 11 runs. In one of them kafkajs's log shows the sequence that used to stop it, and it went on.
All clients had gone on after 50 to 61 s, except in one run of the full checks, where it took 268 s. That ended about five minutes after the clients' start, when they renew their metadata anyway.
It came again in one of 29 further runs, once the test printed each client's time. It was kafkajs's producer, which the holder had sent away 27 times in a row. That is [GW-1504](bug-gw-1504.md).
