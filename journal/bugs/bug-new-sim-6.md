# NEW-SIM-6: a subscriber waited for ever at the head of a lost branch

**How it showed.** In one of 200 seeds of `./tally simulate --losses --groups 2 --politics`. A subscriber started from a bare offset beyond the new log's end. It knew what the recovery had kept.
A liar then showed it the lost head, and it waited there. The new log passed that offset in fewer batches, and the subscriber got neither those messages nor an error.

**Cause.** `Cursor.waitAt` took one member's proven head as the end of the log, and what was kept had been compared only before that.

**Fix.** It does not wait at a head that is known to be given up.

**Test.** `ReadingAfterALossTest#aSubscriberThatStartsBeyondTheEndDoesNotWaitAtALostHead`, which failed before the fix.

**Cost.** None.

**Second reading.** By reading only: without a recovery the check is never true, and after one the subscriber goes on to ask where its start lies. Nothing was found.
