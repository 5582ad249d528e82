# LIB-16: one long note made all of a reader's saved positions unreadable

**How it showed.** A bookmark with a note of 4,097 bytes was confirmed, and then `load()` failed for every partition of that name.

**Cause.** Only the decoder checked the limits.

**Fix.** `Bookmark` refuses a long note and an impossible offset. `SavedPositions.save` also decodes what it is given before it takes it,
which covers a topic's name that is too long and a pinned batch that does not hold its offset. Both throw `IllegalArgumentException`.

**Tests.** `RegisterValuesTest#aLongNoteLosesNoPosition` and `#norDoesAnyOtherBookmarkThatCouldNotBeLoaded`.

**Cost.** Each save encodes and decodes its own bookmarks once more.

**Second reading.** By reading, several saves that each pass cannot add up to a value that fails to load: the decoder takes more bookmarks than a message can hold, and a value that is too long fails the save. Nothing was found.
