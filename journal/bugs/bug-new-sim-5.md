# NEW-SIM-5: after a loss, a register was read as a lost message, even another publisher's

**How it showed.** In about one of 60 seeds of `./tally simulate --losses --registers --expiring-ids`. A write was acknowledged after the recovery, and a quorum proved its offset.
The library then fetched that offset from its home, which still held the lost branch. `lastWriteOf` returned the lost message at that offset as the last write, whoever had published it.
Registers, saved positions and a gateway's state are read in that way.

**Cause.** The look-up took any certified batch that holds the offset, although the members had just said what the recovery kept.

**Fix.** The look-ups by offset and by time pass over a batch that f + 1 members say was given up, and ask the next member (`ProvenHead.disowns`).
If fewer know of the recovery, a last write must still have the publisher and the number that were proven, or the call fails with `UNAVAILABLE`.

**Test.** `ReadingAfterALossTest#aMessageThatIsLookedUpByItsOffsetIsThatOfTheNewLog`, which failed before the fix. The look-up by time and the last check have no test of their own.

**Cost.** None. No question was added.

**Second reading.** By reading only: the offset and the number of a last write come from one proof, so the new check cannot fail without a loss. Nothing was found.
