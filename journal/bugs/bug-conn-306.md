## CONN-306: `client.topic` goes on naming a reader that has been removed

- **What happens.** 20 s after `tally topic readers`, the same client's `listTopics` gives the new readers, and its next `topic` call gives the old ones. The count of partitions is up to date.
- **What it takes.** The client has looked the topic up before.
- **Promise.** No numbered promise was found for it. It is a wrong answer, and the method's documentation does not say that it may be old.
- **Cause.** `TopicDirectory.java:334-336` answers `describe` from the first copy, of which only the placements are renewed.
- **Fix.** Have `topic` take the terms from the governance log as the client last read it, and bound that copy's age. Registers call the same method, and must not come to need group 0.
- **Runs.** 2 of 2, with and without a growth. The control, with no earlier look-up, was right.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.
