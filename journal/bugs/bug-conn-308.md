## CONN-308: a save goes on after `close`, and undoes its successor's confirmed save

- **What happens.** An app saves 10 without waiting, closes its `SavedPositions`, opens another of that name and saves 20. That is confirmed, and the position is then 10.
- **What it takes.** No fault, and one process.
- **Promise.** C20 and C42.
- **Cause, from reading.** `SavedPositions.close` only closes the register's publisher, which `Register.publisher` opens again on demand. A save that is still taking over goes on, and `PositionStore.takeOver` tries up to 16 times until it wins. Nothing has resumed here, so LIB-209's suggested fix would miss it.
- **Fix.** Let `close` end the takeovers that began before it, and fail their saves with `CLOSED` if nothing was sent.
- **Runs.** 2 of 2, in 11 and 9 of 60 rounds. The control waits for the first save, and had none.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
