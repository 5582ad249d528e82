# CONN-308: a save went on after `close`, and undid its successor's

**Who found it.** A model that tested this part and had not written it.

**How it showed.** An app saved 10 without waiting, closed its `SavedPositions`, and saved 20 with another. That was confirmed, and the position was then 10, in about 10 of 60 rounds.

**Cause.** `close` only closed a publisher that was opened again on demand, and the takeover tried until it won.

**Fix.** Each write notes how often the positions had been closed when it was asked for, and looks again after it has read what it would replace. So it either precedes its successor, or fails.

**Tests.** `SavedPositionsTest#aSaveThatWasUnderWayAtCloseDoesNotUndoItsSuccessors`.

**Cost.** A save for which the app does not wait before `close` now usually fails with `CLOSED`, and those messages are read again.
