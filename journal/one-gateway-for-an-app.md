# One gateway for an app

**Problem.** Two gateways with one credential each called themselves the only broker. A group whose consumers had both in their list split in two, and processed
everything twice without an error. With different `--id`s they also knew nothing of each other's producers, so failing over did not work.

| Option | Why not |
|---|---|
| They form one Kafka cluster. | The right end, and much larger. It needs this claim anyway, for each group. |
| The newest always wins. | A mistaken start stops a working gateway, and two supervisors would take turns for ever. |
| The holder writes a heartbeat. | 15,000 apps would log thousands of messages a second, and keep them for 30 days. |
| The newcomer connects to the holder. | Most gateways listen on loopback. |
| **The newcomer asks through the exchange, and the holder looks once a second.** | Chosen. Nothing is written while nothing happens. |

Every write is a publish under a fixed sequence number, so the log itself is the compare-and-set. The producers' runs are in the same register, and so what is logged under them
does not depend on any of the timings. Groups do, and so does the answer that a batch is out of order: the holder serves them for 4 s after it last looked, and the newcomer waits 5 s. Both are measured on one
machine's own clock. A frozen process's clock runs on, but that of a suspended machine may not, and then it serves until its next look, at most a second later.

A process that has bound the holder's own host and port knows that the holder is dead, which spares the usual restart those 5 s.

**Two ways round the fence, found by reading.** A register wrote the values that had piled up behind a fenced write under a new session, and so took itself back. They now
fail with it. And a gateway that froze while opening a group's register took it over on waking. It now checks its claim again after that.

**Two standbys kept each other out.** A question was at first the same value written again, so a newcomer took another's question for the holder's answer. With a dead
holder and two supervisors, ten starts in a row were refused and nobody served. Now a question says that it is one, and a newcomer that finds one waits for its answer.

## Shares of the gateway

4,096 silent sockets closed the port, because strangers and users had one limit, and it refused the newest. Strangers now push each other out, by the
class that the nodes use. Fixed shares for users would be too small for one large request once there are many users. So a user may hold as much as is still free,
as switches share their buffers. That needs no list of users, and never takes anything from another.

A wrong guess: that a request could be charged in full when its length arrives. Then four bytes hold 16 MiB, so it is charged as it comes.
