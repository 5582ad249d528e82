# LIB-17: a register stored whatever the application's array held later

**How it showed.** An application reused its array after `Register.write` had returned, and the new content was confirmed.

**Cause.** The array was first read when the topic had been found.

**Fix.** `write` and `replace` copy it at once.

**Test.** `RegisterValuesTest#soMayARegisters`.

**Cost.** One copy for each write.

**Second reading.** By reading, both methods copy before their first wait, and saved positions are encoded from an immutable map. Nothing was found.
