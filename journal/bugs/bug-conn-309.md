# CONN-309: a header's name that was not UTF-8 was altered and acknowledged

**Found.** A model that tested the gateway and had not written it found it. Two names in Latin-1 came back as one.

**Cause.** Kafka's parser puts the replacement character for such bytes.

**Fix.** A name with that character gets `INVALID_RECORD`.

**Cost.** A name that truly has it is refused too, since the parser keeps the bytes to itself.

**Test.** `RefusedRecordsTest.soDoesOneWhoseHeadersNameHasBeenAltered`.
