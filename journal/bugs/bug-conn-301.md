# CONN-301: a second team's MirrorMaker stopped the first one's copy, and doubled both

**Found.** A model that tested the move from Kafka and had not written it found it. Of 200 records one topic got 100, and both topics had every record twice, with no error.

**Cause.** Both kept their connectors in `mm2-configs.customs.internal`. Each app has its own groups, so each ran all of those.

**Fix.** The guide gives each move its own three topics. The gateway keeps a new topic of connectors to the app that creates it, so a second team with the same name is refused aloud.

**Cost.** The gateway knows such a topic by its name: `mm2-configs.*.internal` or `*connect-configs`.

**Test.** `TopicsAsToldTest.mirrorMakersConnectorsAreForTheAppThatRunsThemAlone`.
