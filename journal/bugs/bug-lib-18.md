# LIB-18: a seek that raced with its topic's creation never completed

**How it showed.** Of two seeks, the first failed with `NO_SUCH_TOPIC`. The topic was then created, and the second neither read nor failed.

**Cause.** The failed look-up dropped all calls that waited for the topic.

**Fix.** It drops only its own.

**Test.** `SeekThatRacesWithCreationTest`.

**Cost.** None.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.
