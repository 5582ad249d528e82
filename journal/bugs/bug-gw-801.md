# A group of nodes that is down holds up and doubles a plain Java producer's records in healthy groups (GW-801)

**Who found it.** A model that tested the gateway and had not written it.

**The promises.** K35 says that such a group holds up a connection's other partitions once, for under 2 s, unless a batch had already been sent. K15 says that an outage does not multiply a plain producer's records.

**How it showed.** A Java producer without idempotence wrote to a topic in each of two groups of nodes, and one group lost its quorum for 66 s. With `max.in.flight.requests.per.connection=1`, as the guide advises, the healthy topic's records waited up to 60 s, and two were logged twice. With the default of 5 they waited 30 s. An idempotent producer beside them waited 2.3 s.

**The control.** The producer writes only to the healthy topic.

**Cause, by reading.** Since f920ed1b4, such a producer's batch waits for a quorum until its deadline, even if it has not been sent. Java's client puts both topics' batches in one request, and gives that up at the same deadline. It then sends the healthy topic's batch again, which was logged 30 s earlier. The commit before that one was not run.

It showed in two runs of two on 17dabbfb3. The script has not been run on the fix, 5137516e0.

**Fix.** A connection that uses several groups of nodes is refused early again, as [REV-9](bug-rev-9.md) tells. `OneGroupDownTest` fails without that. A model that had not written the fix reran the script, and saw no double, though the healthy topic once still waited for 30 s.
