# LIB-505: in an added partition, a replaced reader undid its successor's save

**Who found it.** A model that tested the fixes of saved positions and had not written them.

**How it showed.** Its second try set the position back from 500 to 100.

**Cause.** The fence by position guarded only the partitions that the topic had at `resume`.

**Fix.** That of [LIB-503](bug-lib-503.md).

**Tests.** The same.

**Cost.** None.
