# KC-7: frameworks copied encrypted records into plain topics

**Found.** A model that read the documents and the code found it. Streams' changelogs and Spring's dead letters were plain unless the gateway had `--encrypted`.

**Cause.** Nothing tied a new topic to what its app reads.

**Fix.** `TopicSafeguards` encrypts the new topics of an app that may read an encrypted one, unless the app says otherwise. If other members are to read the new topic, the app must say. A first draft refused every such topic, and counted another member's topic only once the app had used it. That stopped working programs, and missed dead letters, whose topic is created first.

That left the topics which a framework had made before. `PlainCopies` now refuses the copying itself. A Streams job with a plain changelog or repartition topic gets no offsets for an encrypted topic, so it stops before it has read a record. A dead letter is refused in a plain topic if its header, or the topic's name, shows an encrypted origin. One of Connect's that names no origin is refused if the app may read any encrypted topic.

Two wider rules were rejected. To refuse such topics to every app that may read an encrypted one would let any rival stop a job, by making it a reader. To refuse them once the app has fetched a secret would stop all its jobs after one `kcat`, and a takeover would forget it.

Where a changelog's name may be another job's, only the writer shows whose it is, so the gateway [remembers which processes have read secrets](bug-gw-803.md). That was in memory, and a takeover between a process's first secret and its copy let the copy through.
`SecretReaders` now stores the process in a register before it is given that record, and the next gateway reads the register before it lets any Streams process write to such a topic.
To hold an unknown process back until it has fetched again was rejected, because a stream thread that is flushing does not fetch.

A model that read this fix found that the consumers which restore state were not known as part of their process. They now are.

The same mistake was in the rule for dead letters. A gateway that had yet to see the list of topics took every origin for plain. It now has the client try again.

**Cost.** A Streams process's first encrypted record at each gateway waits for one write, and so for a quorum. So does one a day. The register holds the latest 1,024 processes. Any member can make an app a reader, and so have its new private topics encrypted, and Connect's dead letters refused unless they have headers. If its own member has announced no key, their creation then fails and says so. A job that is meant to keep plain copies needs `--plain-topics`. What an app's own code writes to a plain topic is not looked at. The rule for Streams was [too wide at first](bug-gw-803.md).

**Test.** `AppsOfAGatewayTest.anAppThatCanReadSecretsGetsAPlainTopicOnlyIfItSaysSo` and `PlainCopiesTest`.
