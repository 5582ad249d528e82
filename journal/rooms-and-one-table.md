# Rooms in the gateway, one table for readers, and named facts

**Problem.** A review found that the gateway's rules named Kafka's clients in twenty files, that where a reader goes on was decided in two places, and that several stored facts posed as other things.
It expected the cure to remove about 750 lines. It has added about 700. This page says what each step did give.

| Step | What changed | How behaviour was checked |
|---|---|---|
| Habits | Rules ask `ClientSoftware` for a habit, and a test forbids them to name a client. `RequestRouter` lost two of its jobs. The packages `app`, `batch`, `habits` and `kafkajs` are new, and a test keeps them free of cycles. | Six seeds of the gateway's four simulations had the same traces. |
| One table | `ResumeRules` has nine causes in one order, and a remedy for each kind of reader. `StartFinder` and `DoubtedOffsets` only find out whether a cause holds, and carry the remedy out. | The questions to the members now go out in another order, so traces cannot show it. The simulator's 73 stories of positions and offsets pass unchanged. |
| Named facts | A commit's facts, a table's notes and a group's generation are fields. Only `TableChanges` and `ConsumersNote` know how they lie in the bytes. | Three seeds had the same traces, which cover the bytes that were sent. |

## Where a reader goes on

| Option | Why not |
|---|---|
| Gather all facts, and then call one pure function | A consumer's every question for its offsets would ask the members about recoveries, copies and starts. Today most ask about none of those, and a commit that stands needs none of its partition's nodes. |
| One function that returns its next question | It is the same rule as a state machine, and harder to read than a list. |
| **An ordered list of causes, and a pure table of remedies** | Chosen. Each cause is asked about only if it matters to that reader and no earlier one holds. |

Old and new were compared by reading, case by case, and not by running both. These differ:

- A native reader without a listener is no longer refused in an added partition for a revoked key's sake. It starts at that partition's beginning, which skips nothing.
- Where a position is both suspect and not in the log, the error names the revoked key. It is the same failure.
- A refusal in one partition now waits for the look-ups in the others.

`LagMeter` still has its own short test of whether a position is in the log, since it measures and does not decide.

## The bytes stayed

The review wanted a new stored version with named fields. But gateways and libraries of level 3 share these tables until the vote for level 4, so a new version would need a second writer for the old one.
That is more code that exists only for old programs, and no rule would be simpler for it.

The disguise had hidden a bug. A note's number was stored as a count of saves, and after a change of the app's keys such a count is cut down to the microseconds of the date. A Kafka offset from the seventh recovery on is larger than that.
A running group without a commit would have been given a wrong, earlier place. Notes are no longer cut.

## A package for positions

The client's root package had 6,619 lines, and about half of them kept positions and leases. They called `TallyClient` through a dozen hidden methods, and it called them, so a plain move would have made a cycle and those methods public.

| Option | Why not |
|---|---|
| Move `SavedPositions`, `GroupSubscriber` and `Register` too | Applications import them from the root package. |
| Make the hidden methods public | Applications would find them beside the documented ones, and the cycle would stay. |
| **Three interfaces in `client.positions`, which the root package implements** | Chosen. `PositionsClient`, `PositionsReader` and `StoredValue` list all that the positions may ask. |

Sixteen classes moved, and the body of `SavedPositions` became `PositionKeeper`. The root package now has 3,415 lines. The library grew by 416, nearly all of them those interfaces and their forwarding, so this too made nothing smaller.
`Register` gained three public methods that only read. It now inherits `Version` and `FormerValue`, which no document names: `Register.Version` still compiles, but an import of it must name `StoredValue`.

`tools/same-traces -- --gateway` gave the same traces for seeds 1 to 8, which is 1.1 million lines.

## Traces that differ by chance

A seed of the readers' simulation can have two traces in different processes. Seed 1 gave both on the same build. The likely cause is the order of the JDK's immutable maps, which was not confirmed.
