# KC-2: a retry after 15 minutes was logged twice

**Found.** A model that read the documents and the code found it. Connect and MirrorMaker retry without end, so a long outage was enough.

**Cause.** Runs were forgotten 15 minutes after their ID had expired, and an unknown producer may begin at any number.

**Fix.** A gateway keeps runs for a day longer, which is as long as Kafka does. The claim keeps its newest 32 pages for as long. At first each write of a quiet app repeated a day's runs, so a page now also ends at four old ones. The log still shows what it took under an expired ID, so a late retry gets its receipt. To fail every batch of a forgotten producer was rejected, since one that has slept looks the same. To keep all pages would make a takeover read up to a thousand.

That left a double after a day, and after 15 minutes where an app had too many producers or runs. No memory is long enough, so `ForgottenRuns` now asks the log. A retry keeps its timestamps, and a producer's ID now shows the minute in which it was given out. So if a producer has no run in a partition, and both it and its batch are [older than the runs that are known](bug-gw-806.md), the gateway reads the stretch in which a first try could lie. If the batch's first record is there, the batch fails aloud. It is not acknowledged, since it could be a new one with the same bytes. Without the date in the ID, a job that copies old records again would have failed.

**Cost.** Producers take their memory for a day, within the same limit. An old producer's first batch in a partition, if it has old timestamps, takes two more round trips, and waits while that stretch is read. It fails if the app has logged the same record with the same timestamp there since the producer began.

**What was left, and why no fix seemed possible.** A forgotten producer's retry is still logged where the log cannot be asked: the first try has been trimmed, the app may not read the topic, or the retry's timestamp is not old, as kafkajs's never is. Take two runs. In one the first try was logged and its answer lost. In the other it never arrived, or the producer slept and made the batch later. The gateway gets the same bytes in both, and the log shows it nothing that differs. So only a memory of each producer tells them apart, and a producer never says that it has ended, so that memory would have no bound. To fail both would fail every producer that has slept for a day, with no fault.

**Test.** `RetriesAndTakeoversTest.aRetryThatComesAnHourLateIsRecognised` and `VeryLateRetryTest`.

**The last fix.** That proof overlooked that a producer which has only slept has fresh timestamps. So the gateway can refuse every old batch of an old producer that it cannot look for, and `ForgottenRuns` now does. That is where the app may not read the topic, or the partition has trimmed a batch from the time in question.
The prototype refused wherever the search began at the trim point, also if that trim was older than the producer. It also let a record without a timestamp pass, which now counts as old as its producer.

**Its cost.** A producer that is over a day old must be restarted if it brings timestamps of that age to such a partition, and has no run there. `SleeperInATrimmedPartitionTest` met that, because its made-up producer ID showed no date and its records have the timestamp 1. It now asks the gateway for an ID.
A retry with a new timestamp looks like a new batch after a day, as it does to Kafka, which forgets a producer after as long.

`VeryLateRetryTest` has five cases for this, and four planted bugs show that they fail without their rules.
