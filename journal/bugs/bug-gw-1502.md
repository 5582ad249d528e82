# GW-1502: a shared encrypted topic whose creator died stays without a key (open)

**Found by** a model that tested the fix of [CONN-1402](bug-conn-1402.md) on real processes and had not written it.

**How it shows.** The gateway has `--encrypted` and `--readers` with another member, and no `--auto-create-topics`. It dies halfway through a creation, and every record for that topic times out.

**Cause.** The next gateway knows the topic's readers only from the log, and so hands out no key.

**What was weighed.** It could believe a list that equals the operator's default. But an app may have asked for fewer readers. A quorum could then hold the first key back, widen the list to that default, and be given the key. That would trade a halt for a leak, so it was not built.

**Test.** `TopicWithoutAKeyTest` has the marked test.
