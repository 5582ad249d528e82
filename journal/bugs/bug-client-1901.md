# CLIENT-1901: a restarted publisher was told that a logged message was not published

**Found by** mixed seed 61000927, on 76575f0ca. It fails in the same way on 391f78ea3. It was not tried on real processes.

**How it showed.** A named publisher had `m0` acknowledged under number 0. It was restarted twice, during a recovery and among members whose clocks jumped, one of them by a day. It then sent numbers 0 to 7 in one slice, was shown that number 0 is logged, and stopped with `FENCED`. The error says that the message was not published, and it was given for `m0` too.

**Cause.** The stop was [CLIENT-611](bug-client-611.md). A stopped publisher then failed all that was queued with the same error, whose text says that the message was not published. A fencing proves only that this process cannot log it. A message whose number the app has chosen may have been logged by a predecessor, or by the successor from the same outbox. So a true fencing gave the wrong answer too, with no wrong clock.

**Fix.** `SendResults.fail` gives such a message `OUTCOME_UNKNOWN`, for which `isDueTo(FENCED)` is true and the evidence is kept.

| Option | Why not |
|---|---|
| Keep `FENCED` for numbers above those that the log is proven to hold | The successor can log the same message under that number a moment later. |
| Let a fenced publisher go on comparing its resends with the log | It settles only old numbers, and a stopped publisher would have to keep sending. A new publisher does the same. |

**Cost.** A program that numbers its messages and tests `failure() == FENCED` must use `isDueTo`. The library's `PositionStore` was one, and the gateway already did.

**Tests.** `RestartTest#aFencedProcessDoesNotDenyAResendThatTheLogHolds` fails without the fix.
