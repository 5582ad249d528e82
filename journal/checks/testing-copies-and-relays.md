# Trying to break the fixes of the client and of the gateway's producers

Every run used four real nodes on one machine. The commits tested were b87c3b683, d1809a671 and 68a3be164. The previous release is e5fc271fd.

## Finds

All three were fixed within the hour, and their scripts pass on 68a3be164. Each control passed in one run.

| ID | How it showed | Cause | Runs |
|---|---|---|---|
| GW-1801, a regression of b8ad95a99 | Jobs of kafkajs and kafka-python failed when they copied a record of an encrypted topic with its headers. If a job left null headers out, its dead letter was logged in a plain topic, although it named its encrypted origin. | The new header `tallystick.decrypted` had no value, and neither producer can send such a header. | It showed in one run of one. |
| GW-1802, a regression of b8ad95a99 | One timestamp was 20 s beyond the lead. Without idempotence, kafkajs had the good record of that send logged six times, and the Java client's later records were logged out of order. | That refusal had become an error that clients retry. | It showed in one run of one. |
| CLIENT-1801, left by ae7014819 | After the governance log had been dated ahead, the gauge and the console called a proposal open that the commands called expired. | Both judged it by the wall clock. | The gauge showed it in two runs, and the console in the one that asked it. |

The two regressions were predicted from the code, and were fixed before they had been repeated. They were not run on the commit before b8ad95a99.

## What held

Each row is one run unless it says otherwise.

| Fix | What was tried | Result |
|---|---|---|
| CORE-1404 | Three subscribers called `isHeldUp` after each acknowledgement, while nodes were killed, frozen and emptied. A second run had two nodes of the previous release. | None of 13,326 and 11,261 answers was wrong. Each subscriber was idle again within 2.1 s. A lone node still served `subscribe --idle`, also after a restart. |
| CORE-1601 | Twelve commands ran with `--only-member` of a node whose peers had been killed. | Six kinds of subscription and a receipt worked. `export`, `topic describe`, `proposal list` and `limit list` exited 1 and said why. |
| CLIENT-1401 | Six clients of one app were frozen at different stages through its revocation and a recovery. Six of another app were the control. | The first six were told of the revocation within 0.6 s, and the others went on. |
| CHK-5 | The nodes' clocks were 30 days ahead for one decision. | Afterwards a revocation, a creation and a voted deletion all passed. |
| GW-1655 | Producers of kafkajs with `acks=0` sent through a standby. The run had a burst of 5,000 and a disconnection, mixed values of `acks`, fresh metadata and an outage of 15 s. | All were logged once and in order. After the holder was killed one record was lost, which `acks=0` allows. |
| GW-1502 | A gateway was killed three times while it created shared encrypted topics. | All 24 topics that existed took a record within about 4 s. Of four that another member tried to read, it got the three that named it. How many had lacked a key was not counted. |
| NEW-KAFKA-70 | 2,135 short-lived idempotent Java producers sent through two kills and a freeze of gateways, and a recovery without a loss. | Of 15,926 records none failed, and none was lost, doubled or out of order. |
| The same, with one gateway of the previous release | It had 2,123 producers. | None of 15,705 acknowledged records was lost, doubled or out of order. After the recovery 18 records of two producers failed with an unknown outcome. The journal says that an earlier release's slices stay in doubt. |
| CONN-1603, CONN-1604, CONN-1605 | The first finder's scripts ran on 68a3be164. | All three pass. |
| CONN-1605 | Idempotent producers of five libraries sent a timestamp 20 s beyond the lead. | Java, librdkafka, aiokafka and kafka-python waited and kept their order. kafkajs gave that send up, had none of it logged, and went on. |

## Leads that there was no time for

- A dead letter that keeps `tallystick.chain-hash` and drops `tallystick.decrypted` passes as a plain topic's, whatever origin it names. A list of allowed headers would do that, and so would a read through a gateway of the previous release.
- A standby that has become the holder still passes a connection's next batch with `acks=0` to the dead holder. It could log that batch itself.
- A rival that lists a member as a reader of an encrypted topic still keeps that member's app from creating a shared plain topic through the gateway. The script of CONN-1604 prints this.
- kafkajs with `acks=0` was not tried with logins, or with a frozen holder.
- The sessions of NEW-KAFKA-70 were not tried across a recovery with a loss, with several groups, or with equal records from different producers.
- Nothing was tried with seven members or with liars.
