# NEW-CLIENT-102: liars who vouched for a wrong clock let messages overtake a refused one

**How it showed.** "hold" was refused, and a liar kept its slice. The app's clock then stepped a day ahead, while the client heard only two liars and a retired key, which confirmed that date.
The publisher took the old ID for expired, and sent "release" under the next. The liar then had "hold" logged behind it, against P2.

The retired key is not even needed, since after 2 s the client makes do with fewer than f + 1. The first test passed, because the members are asked only when another partition moves on to the next ID.

By reading, it takes an exchange at format level 1, or an ID that was drawn anew. At level 2 a renewal takes over its predecessor's row, which bars "hold".

**Cause.** One date served two ends. For signing, a wrong one costs little: at level 2 a partition [takes an ID however far ahead it expires](bug-new-client-6.md). For leaving an ID, the order rests on it.

**Fix.** An ID with such a slice is left only by the date of a quorum, under keys in use. The quorum is asked when the weaker date says that the ID is over, so a usual start pays nothing. Its date replaces the weaker one, even if it is earlier.

**What stays.** At level 1, messages that were signed under such a clock wait for their date. To demand a quorum before signing would mend that, but would stop a client that reaches only a few members.

**Tests.** `ClientOneChangeBehindTest#thievesWhoVouchForAWrongClockLetNothingOvertakeARefusedSlice` fails without the fix, with the retired key and without.
`MemberClocksTest` shows that an ID which has really expired is still left at once.
