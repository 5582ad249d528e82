# KC-2: a retry after 15 minutes was logged twice

**Found.** A model that read the documents and the code found it. Connect and MirrorMaker retry without end, so a long outage was enough.

**Cause.** Runs were forgotten 15 minutes after their ID had expired, and an unknown producer may begin at any number.

**Fix.** A gateway keeps runs for a day longer, which is as long as Kafka does. The claim keeps its newest 32 pages for as long. At first each write of a quiet app repeated a day's runs, so a page now also ends at four old ones. The log still shows what it took under an expired ID, so a late retry gets its receipt. To fail every batch of a forgotten producer was rejected, since one that has slept looks the same. To keep all pages would make a takeover read up to a thousand.

**Cost.** Producers take their memory for a day, within the same limit. A retry can still be doubled after a day, or after 15 minutes in the three cases that [the guide](../../docs/guides/gateway.md#exactly-once) lists.

**Test.** `RetriesAndTakeoversTest.aRetryThatComesAnHourLateIsRecognised`. `VeryLateRetryTest` is marked as expected to fail.
