# LIB-1503: a replaced lone reader freed the name, and another kind started beside its successor

**Found by** a model that tested the fix of [KC-3](bug-kc-3.md) and had not written it.

**How it showed.** A replaced reader that still ran took the lease back at its next beat, and emptied the register as it closed. Kafka's consumers could then begin, and the successor did not notice.

**Cause.** Whoever had written last took the lease for its own. A reader that found its entry gone called the gateway's roll only if the lease had also run out. And a second `resume` gave the first one's lease back, even if it then failed.

**Fix.** A reader whose last renewal met another's write leaves the entry to lapse. Any failed renewal leads to a roll call. An earlier lease ends only once the next `resume` has succeeded.

**Test.** `FencedReaderTest#aLoneReaderWhoseLeaseAnotherGaveBackNoticesKafkasConsumers` shows the roll call. The other two parts have no test, but the tester's script passes.

**What is left.** A lone reader that starts and closes between two of another's beats frees the name until the next. That belongs to [KC-3](bug-kc-3.md).
