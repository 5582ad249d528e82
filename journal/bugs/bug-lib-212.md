# LIB-212: packed messages crashed `tally subscribe` at every start

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** It ran out of memory over 1,500 messages of 1 MiB that packed well.

**Cause.** One poll returned 500 messages, however large they were once unpacked.

**Fix.** A poll ends once its messages state 4 MiB of unpacked bytes.

**Tests.** `PollErrorTest#onePollReturnsNoMoreThanCanBeUnpackedAtOnce`.

**Cost.** None.
