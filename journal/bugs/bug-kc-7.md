# KC-7: frameworks copied encrypted records into plain topics

**Found.** A model that read the documents and the code found it. Streams' changelogs and Spring's dead letters were plain unless the gateway had `--encrypted`.

**Cause.** Nothing tied a new topic to what its app reads.

**Fix.** `TopicSafeguards` encrypts the new topics of an app that may read an encrypted one, unless the app says otherwise. If other members are to read the new topic, the app must say. A first draft refused every such topic, and counted another member's topic only once the app had used it. That stopped working programs, and missed dead letters, whose topic is created first.

**Cost.** Any member can make an app a reader, and so have its new private topics encrypted. If its own member has announced no key, their creation then fails and says so. Topics that exist stay plain.

**Test.** `AppsOfAGatewayTest.anAppThatCanReadSecretsGetsAPlainTopicOnlyIfItSaysSo`.
