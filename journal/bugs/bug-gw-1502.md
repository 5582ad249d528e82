# GW-1502: a shared encrypted topic whose creator died stayed without a key

**Found by** a model that tested the fix of [CONN-1402](bug-conn-1402.md) on real processes and had not written it.

**How it showed.** The gateway has `--encrypted` and `--readers` with another member, and no `--auto-create-topics`. It dies halfway through a creation, and every record for that topic times out.

**Cause.** The next gateway knows the topic's readers only from the log, and so hands out no key.

**What was weighed.** It could believe a list that equals the operator's default. But an app may have asked for fewer readers. A quorum could then hold the first key back, widen the list to that default, and be given the key. That would trade a halt for a leak, so it was not built.

**Fix.** The governance log keeps the creation with its app's signature, which no quorum can forge. If the topic has no key, the gateway reads that log, and hands the key out if its own app's keys have signed that very list of readers.
A creation by a motion or by another app must still be repeated by its author, who got no answer. The gateway now logs that.

**Cost.** A gateway that has met such a topic keeps the governance log in memory until it stops.

**Test.** `TopicWithoutAKeyTest#soItDoesIfItsOwnAppHasSignedTheListOfReaders` fails without the fix. It replaces a marked test which let a motion create the topic, and so demanded the leak above.
