# NEW-CLIENT-10: RECEIPT_EXPIRED was said of a message that was never logged, if the app reused a session

**How it showed.** In a run under overload with a retention of 60 s, 803 publishes ended with `RECEIPT_EXPIRED`, which that run's checker could not confirm. So the code was read for any way to that answer without the message in the log. It found this one, which that run did not use.

**Why the answer is otherwise true.** Only `Sequencer.settleTrimmed` gives it, and only on a verified checkpoint whose row for this ID and partition has passed the slice's number. Liars cannot make such a row, only show an old one, which passes less.

- If the app chose the number, the answer says only that *a* message was logged under it. That is what the row proves.
- Otherwise the row must also bear the slice's own session. Sessions never fall in a log, and that session's first slice is signed only when the numbers before it are proven to be logged. So whatever holds this number is of this session.
- A session signs two slices for one number only once the first is proven never to be logged. Wherever a slice is given up without such a proof, the session rises. So the slice that holds the number is this one.

A lost checkpoint could also prove a row, which [NEW-CLIENT-7](bug-new-client-7.md) rules out.

**Cause.** The last step takes a session to belong to one process. The library's own do, but for a chance of 1 in 65,536 when two processes of one named ID start in the same millisecond or overtake the same session. But `withId` lets an app give a session, and it may give the same one twice.

**Fix.** Until such a process has had a slice acknowledged, a row of its session gives `OUTCOME_UNKNOWN`.

**Tests.** `PublishingAfterTrimmingTest#aProcessThatIsGivenAnEarlierOnesSessionIsNotToldThatItsMessageWasLogged`. In `ExpiredReceiptsTest` two liars show an old row, or a forged one, for messages that they drop.
The stories' publisher now holds every such answer against the record of the log, as the random runs' publishers already did.

**Cost.** None.

**Second reading.** By reading only: the new rule changes nothing for sessions that the library draws. A lost proof with a reused session is [NEW-CLIENT-22](bug-new-client-22.md).
