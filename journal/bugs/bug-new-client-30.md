# NEW-CLIENT-30: a look-up that raced a trim failed at its timeout

**How it showed.** In the simulator's reads of registers, which excused it. A quorum showed that a message was kept, and it expired before the client had fetched it.
`receiptAt`, `offsetAt` and a register's read then failed with `UNAVAILABLE` at the request's timeout, though the exchange was well.

**Cause.** `BatchLookup` went on asking one member after another for a batch that none had any more.

**Fix.** If a member says that the batch is trimmed, or shows another in its place, the client asks all members for the trim point again. If that is proven to lie beyond the offset, there is no receipt, and a search by time goes on from there.
The member's own checkpoint is not taken, since a recovery may have lost it.

**Test.** `LookUpThatRacesATrimTest`.

**Cost.** A liar can make a look-up ask all members once more for each of its turns.
