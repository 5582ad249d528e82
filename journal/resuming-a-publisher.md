# Resuming a publisher's sequence numbers

**Problem.** A restarted app must go on from its last sequence number in each partition. It has no local state, its earlier
process may have slices on their way, and any one member may lie about the log. At the peak shape there are 15,200 publishers
with 15 partitions each, and nearly all of them have never published before.

**Options.** None was timed; the counts follow from the design.

| Option | Cost before the first message | Why not |
|---|---|---|
| Ask the home member | 1 round trip per partition | It can show an old slice, and no answer covers slices still in flight. |
| Ask a quorum | 7 connections per client, 1.6 million queries at the peak shape | It still misses slices in flight. |
| Keep the numbers in a file | A sync per send | The file and the log disagree after a crash. |
| Guess, and be corrected by proof | Nothing for a new publisher; 1 or 2 round trips after a restart | Chosen. |

**Decision.** The first slice in a partition goes alone, at the best number known, under a new session. It is renumbered only on
proof that it can never be logged. Its acknowledgement shuts out all earlier sessions, and from then on the publisher pipelines.

**Two traps.**

- The first rule was "a proof of a later session makes the slice dead". That is wrong. A liar can have the slice logged, hide it,
  and show only what a later process logged *after* it. The client would renumber, and the message would appear twice. The proof must
  hold the slice's first number, or bring the later session in before it (`InFlightSlice.isRuledOutBy`, and
  `RestartTest.aLaterSessionFurtherOnDoesNotShowThatASliceWasLost`).
- A slice refused for skipping numbers is still validly signed. A liar could keep it until the log reaches that number. So the
  publisher raises its session when it gives one up.

The same reasoning shapes the delivery timeout. A slice that has been sent cannot be withdrawn, so only its future gives up.

An earlier process that never pauses always has the next number on its way. [The members now hold it back](bugs/bug-kc-21.md) for its successor.
