# OUT-3: deleted groups kept their room

**Who found it.** A model that tested this part and had not written it.

**How it showed.** After 3,785 groups had each committed once and been deleted, no group of that table could commit.

**Cause.** Deleting only emptied the row.

**Fix.** A row without positions is dropped, unless the group has had a native reader. Then it says that the reader's positions are cleared, and the budget of publisher IDs bounds such rows. The next commit also drops the empty rows that level 2 left.

**Tests.** `GroupTableTest#aDeletedGroupGivesAllItsRoomBack`.

**Cost.** None.
