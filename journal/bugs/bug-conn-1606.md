# CONN-1606: MirrorMaker logged records twice if no gateway ran for a while

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** MirrorMaker had the guide's settings, and both gateways were down for 25 s. It then copied 499 of 1,424 records again in one run, and 708 of 1,674 in another.

**Cause.** After 3 s without a coordinator, Kafka's worker stops its tasks. A task gets 5 s to store its progress, which it cannot do without a gateway. Its successor starts from progress that is up to a minute old, with a new producer.

**No fix is possible in the gateway.** The second copies come from a new producer ID, and carry no offset of their source. They are byte for byte what MirrorMaker would send if the old topic held those records twice, so a gateway that dropped them would lose true records.
Nor can a gateway that does not run keep the worker from stopping its tasks. Kafka's own remedy is to store records and progress in one transaction, and the gateway has no transactions.

**Fix.** The guide's settings were at fault, since they promised one copy. They now set `offset.flush.timeout.ms` and `task.shutdown.graceful.timeout.ms` to about 25 days. A task then waits for a gateway, and stores its progress before its successor starts. The same goes for Connect's workers.

| Target, down for 25 s | Earlier settings | With the two timeouts |
|---|---|---|
| The gateways | 499 of 1,424 twice | 0 of 1,453 |
| Kafka's own broker | 482 of 1,653 twice | 0 of 1,628 |

Each cell is one run, and the worker gave up its tasks in all of them.

**Tests.** `tools/kafka-programs mirror connect` now ends each run with 25 s without a gateway. `./check` leaves those out.
Without the timeouts, `mirror` fails with 1,651 copies of 1,500 records. `connect` passed without them in its one such run, although its task's graceful stop failed too. Its progress probably reached the log before the successor looked. So for Connect the need for them is only inferred.

**What remains.** A worker that is killed has stored nothing. By reading, neither has one that is cut off while another takes its tasks. Both copy their last minute again, with any broker. The gateway cannot see a worker's timeouts, so it cannot refuse one that lacks them.

A second model read the argument above and agreed. Since only settings have changed, the bug stays on the list of open ones. It has no marked test, because `./check` runs neither program.

**Cost.** While no gateway runs, a worker that is told to stop may wait for one. A task that hangs holds up its worker's rebalance.

**How it left the list.** [A second check](../outside-the-promises.md) killed MirrorMaker, which copied 300 of 400 records again both to Kafka's own broker and to the gateway. It is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves). `RetriesAndTakeoversTest#aNewProducersRecordIsLoggedThoughAnEarlierProducerHasLoggedTheSameBytes` holds the contract.
