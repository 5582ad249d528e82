package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.acceptance.kafka.BackupsOfGroupOne.ALL;
import static org.tallystick.acceptance.kafka.BackupsOfGroupOne.backUp;
import static org.tallystick.acceptance.kafka.BackupsOfGroupOne.restoreAndRecover;
import static org.tallystick.acceptance.kafka.RawKafkaClient.afterARecovery;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Register;
import org.tallystick.client.model.Message;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.SetCreators;
import org.tallystick.ledger.log.Retention;
import org.tallystick.node.local.Founding;

/** Group 1 holds a gateway's claim and goes back to its backups. Group 0 keeps a batch whose run is lost with that. */
@Tag("split")
class LostRunsTest {
    private static final int OWNER = 1;
    private static final Retention ONE_SECOND = new Retention(1000, Retention.UNLIMITED);

    @TempDir
    Path folder;

    private final int port = GatewayRig.freePort();

    @Test
    void aGatewayStoresItsRunsAgainBeforeItStops() throws Exception {
        assertThat(logAfterARetry(true)).containsExactly("a", "new");
    }

    @Test
    void ifItHasDiedItsSuccessorsFailItsProducersAndServeNewOnes() throws Exception {
        assertThat(logAfterARetry(false)).containsExactly("a", "new");
    }

    /** Here group 1 holds only the marks, which say where kafkajs's records without a key have gone. */
    @Test
    void aRetryIsNotTakenInAnotherPartitionIfItsMarkIsLost() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = new GatewayRig(folder)) {
            gatewayRig.topic(8);
            String topic = gatewayRig.topic(3);
            String member = gatewayRig.exchange.roster().memberName(0);
            assertThat(produce(gatewayRig.port, topic, 2, "first")).isEqualTo("0");
            assertThat(List.of(topic, Register.topicOf(member), Register.briefTopicOf(member)))
                    .flatMap(name -> gatewayRig.client.topic(name).join().groups())
                    .containsExactly(0, 0, 1);
            backUp(gatewayRig);
            assertThat(produce(gatewayRig.port, topic, 0, "a")).isEqualTo("0");
            restoreAndRecover(gatewayRig);

            for (int restart = 0; restart < 2; restart++) {
                gatewayRig.killAndRestartGateway();
                assertThat(produce(gatewayRig.port, topic, 1, "a")).isEqualTo("UNKNOWN_SERVER_ERROR");
            }

            assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("a", "first");
        }
    }

    @Test
    void norDoesAGatewayLogARetryIfItsSuccessorsTakeoverIsLostToo() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            try (TallyProcess first = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                String topic = gatewayRig.topic(1);
                loseATakeover(gatewayRig, first, app, topic, 0);

                assertThat(produce(topic)).isEqualTo("UNKNOWN_SERVER_ERROR");

                assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("a");
                assertThat(produceAs(RawKafkaClient.newProducerId(port), topic, 0, "new"))
                        .isEqualTo("1");
            }
        }
    }

    /** The first gateway has stored a run for the retry, by the write that showed it the recovery. */
    @Test
    void norDoesTheGatewayAfterThatOne() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            String topic;
            String other;
            try (TallyProcess first = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                topic = gatewayRig.topic(1);
                gatewayRig.topic(1);
                other = gatewayRig.topic(1);
                loseATakeover(gatewayRig, first, app, topic, 0);
                assertThat(produce(topic)).isEqualTo("UNKNOWN_SERVER_ERROR");
                assertThat(produceAs(RawKafkaClient.newProducerId(port), other, 0, "has the doubt stored"))
                        .isEqualTo("0");
            }

            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produce(topic)).isEqualTo("UNKNOWN_SERVER_ERROR");
            }

            assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("a");
        }
    }

    /** In the partition to which it moves, the first gateway has an open run. */
    @Test
    void norIsThatRetryTakenInAnotherPartition() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            try (TallyProcess first = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                String topic = gatewayRig.topic(2);
                assertThat(produce(port, topic, 0, "first")).isEqualTo("0");
                loseATakeover(gatewayRig, first, app, topic, 1);

                assertThat(produceAs(1, topic, 1, "a")).isEqualTo("UNKNOWN_SERVER_ERROR");

                assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("first", "a");
            }
        }
    }

    /** The first gateway has seen only a record with a key, and so has never used the marks. */
    @Test
    void norIsItIfTheMarksAreNewToThatGatewayAndANewProducerIsServed() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            try (TallyProcess first = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                String topic = gatewayRig.topic(2);
                assertThat(produce(port, topic, 0, keyed(1, 0, "takes the claim")))
                        .isEqualTo("0");
                // An ID that the gateway has not given out under its claim would be in doubt anyway.
                long producer = RawKafkaClient.newProducerId(port);
                assertThat(produce(port, topic, 0, keyed(producer, 0, "first"))).isEqualTo("1");
                assertThat(produce(port, topic, 1, keyed(producer, 0, "second")))
                        .isEqualTo("0");
                loseATakeover(
                        gatewayRig,
                        first,
                        app,
                        other -> produce(
                                other, topic, 1, RawKafkaClient.records(Compression.NONE, producer, 0, 1, "a")));
                String marks =
                        Register.briefTopicOf(gatewayRig.exchange.roster().memberName(OWNER));

                assertThat(produceAs(producer, topic, 1, "a")).isEqualTo("UNKNOWN_SERVER_ERROR");
                assertThat(gatewayRig.client.topic(marks).join().groups()).containsExactly(1);
                assertThat(produce(port, topic, 1, keyed(RawKafkaClient.newProducerId(port), 0, "new")))
                        .isEqualTo("2");

                assertThat(gatewayRig.log(topic))
                        .map(Message::text)
                        .containsExactly("takes the claim", "first", "second", "a", "new");
            }
        }
    }

    private static MemoryRecords keyed(long producer, int sequence, String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, producer, (short) 0, sequence, new SimpleRecord(1, bytes, bytes));
    }

    @Test
    void aNewBatchIsNotAcknowledgedForATrimmedOneOfTheLostGateway() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            try (TallyProcess first = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                String topic = gatewayRig.name("brief");
                gatewayRig.client.createTopic(topic, 1, ONE_SECOND, Access.OPEN).join();
                produceAs(1, topic, 0, "first");
                loseATakeover(gatewayRig, first, app, other -> produce(other, topic, 0, keyed(1, 1, "given up")));
                produceAs(RawKafkaClient.newProducerId(port), gatewayRig.topic(1), 0, "shows the recovery");
                gatewayRig.awaitTrimmedByAll(topic, 2);

                try (var client = new RawKafkaClient(port)) {
                    for (int tries = 0; tries < 3; tries++) {
                        assertThat(client.produce(topic, keyed(1, 1, "next"))).matches("[A-Z_]+");
                    }
                }
            }
        }
    }

    /** The member lets no app create topics, so no mark is written that would show the first gateway the recovery. */
    @Test
    void norIsItIfTheAppHasNoMarks() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            try (TallyProcess first = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                String topic = gatewayRig.name("brief");
                gatewayRig.client.createTopic(topic, 1, ONE_SECOND, Access.OPEN).join();
                var ban = new SetCreators(gatewayRig.exchange.roster().memberName(OWNER), AppSet.NOBODY);
                gatewayRig
                        .client
                        .governance()
                        .propose(gatewayRig.exchange.authority(OWNER), "no topics", ban)
                        .join();
                produce(port, topic, 0, keyed(1, 0, "first"));
                loseATakeover(gatewayRig, first, app, other -> produce(other, topic, 0, keyed(1, 1, "given up")));
                gatewayRig.awaitTrimmedByAll(topic, 2);

                try (var client = new RawKafkaClient(port)) {
                    for (int tries = 0; tries < 3; tries++) {
                        assertThat(client.produce(topic, keyed(1, 1, "next"))).matches("[A-Z_]+");
                    }
                }
            }
        }
    }

    /** Its run is open, and a gateway that had taken over would have gone on under that. */
    @Test
    void aProducerGoesOnUnharmedIfItsGatewayLivesThroughAShortRecovery() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = new GatewayRig(folder);
                var _ = gatewayRig
                        .startGateway(port, gatewayRig.newProfile(OWNER, "app"))
                        .awaitOutput("ready:")) {
            String topic = gatewayRig.topic(1);
            assertThat(produceAs(1, topic, 0, "before")).isEqualTo("0");
            backUp(gatewayRig);
            restoreAndRecover(gatewayRig);
            String other = gatewayRig.topic(1);
            assertThat(produceAs(RawKafkaClient.newProducerId(port), other, 0, "shows the recovery"))
                    .isEqualTo(afterARecovery(0));

            assertThat(List.of(topic, other))
                    .as("only group 1 has had a recovery, so only its offsets jump")
                    .map(name -> gatewayRig.client.topic(name).join().groupOf(0))
                    .containsExactly(0, 1);
            assertThat(produceAs(1, topic, 1, "after")).isEqualTo("1");
            assertThat(produceAs(RawKafkaClient.newProducerId(port), topic, 0, "takes its ID"))
                    .isEqualTo("2");
            assertThat(produceAs(1, topic, 2, "under a new run")).isEqualTo("3");
        }
    }

    /** A gateway takes over from the frozen one and logs "a". The recovery keeps only that. */
    private void loseATakeover(GatewayRig gatewayRig, TallyProcess first, Path app, String topic, int partition)
            throws Exception {
        loseATakeover(
                gatewayRig,
                first,
                app,
                other -> assertThat(produce(other, topic, partition, "a")).isEqualTo("0"));
    }

    private void loseATakeover(GatewayRig gatewayRig, TallyProcess first, Path app, ThrowingConsumer<Integer> atItsPort)
            throws Exception {
        first.signal("STOP");
        backUp(gatewayRig);
        int otherPort = GatewayRig.freePort();
        try (var _ = gatewayRig.startGateway(otherPort, app).awaitOutput("ready:")) {
            atItsPort.accept(otherPort);
        }
        restoreAndRecover(gatewayRig);
        first.signal("CONT");
    }

    /** Nothing is lost here, and no batch is under way. A fix may fail as many as could have been, which is five. */
    @Test
    void aJavaProducerGoesOnIfItsGatewayIsReplacedAcrossARecovery() throws Exception {
        assertThatAJavaProducerGoesOnAfter(5);
    }

    @KnownBug("NEW-KAFKA-70")
    @Test
    void andNoneOfItsRecordsFails() throws Exception {
        assertThatAJavaProducerGoesOnAfter(0);
    }

    private void assertThatAJavaProducerGoesOnAfter(int batchesThatMayFail) throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder);
                var producer = gatewayRig.producer("bootstrap.servers=127.0.0.1:" + port)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            String topic;
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                topic = gatewayRig.topic(1);
                producer.send(new ProducerRecord<>(topic, "before")).get();
            }
            backUp(gatewayRig);
            restoreAndRecover(gatewayRig);

            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                for (int n = 0; n < batchesThatMayFail; n++) {
                    var _ = producer.send(new ProducerRecord<>(topic, "in doubt " + n));
                    producer.flush();
                }

                assertThat(producer.send(new ProducerRecord<>(topic, "after"))).succeedsWithin(GatewayRig.PATIENCE);
            }
        }
    }

    @Test
    void norDoesItFailAgainWhenThatGatewayIsRestartedInTurn() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder);
                var producer = gatewayRig.producer("bootstrap.servers=127.0.0.1:" + port)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            String topic;
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                topic = gatewayRig.topic(1);
                producer.send(new ProducerRecord<>(topic, "before")).get();
            }
            backUp(gatewayRig);
            restoreAndRecover(gatewayRig);
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                for (int n = 0; n < 5; n++) {
                    var _ = producer.send(new ProducerRecord<>(topic, "in doubt " + n));
                    producer.flush();
                }
                producer.send(new ProducerRecord<>(topic, "after")).get();
            }

            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(producer.send(new ProducerRecord<>(topic, "after the restart")))
                        .succeedsWithin(GatewayRig.PATIENCE);
            }
        }
    }

    /** The producer is past the first recovery's doubt, and its run says so. The second loses the run of its last batch. */
    @Test
    void butAFurtherRecoveryPutsItInDoubtAgain() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            String topic;
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                topic = gatewayRig.topic(1);
            }
            backUp(gatewayRig);
            restoreAndRecover(gatewayRig, 1);
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                for (int epoch = 0; epoch < 5; epoch++) {
                    assertThat(beginEpoch(topic, epoch)).isEqualTo("UNKNOWN_SERVER_ERROR");
                }
                assertThat(beginEpoch(topic, 5)).isEqualTo("0");
                backUp(gatewayRig);
                assertThat(beginEpoch(topic, 6)).isEqualTo("1");
            }
            restoreAndRecover(gatewayRig, 2);

            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(beginEpoch(topic, 6)).isEqualTo("UNKNOWN_SERVER_ERROR");
            }
            assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("epoch 5", "epoch 6");
        }
    }

    private String beginEpoch(String topic, int epoch) throws IOException {
        return produce(port, topic, 0, RawKafkaClient.records(Compression.NONE, 1, epoch, 0, "epoch " + epoch));
    }

    /** The Java client has one epoch for all its partitions, so after a failure in one it needs a new run in each. */
    @Test
    void aFailureInOnePartitionDoesNotSpreadToOneInWhichTheProducerHasBeenBusySince() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder);
                var _ = gatewayRig
                        .startGateway(port, gatewayRig.newProfile(OWNER, "app"))
                        .awaitOutput("ready:");
                var producer = gatewayRig.producer("bootstrap.servers=127.0.0.1:" + port)) {
            String topic = gatewayRig.topic(3);
            producer.send(new ProducerRecord<>(topic, 0, null, "before")).get();
            backUp(gatewayRig);
            restoreAndRecover(gatewayRig);
            assertThat(produce(port, topic, 2, keyed(RawKafkaClient.newProducerId(port), 0, "shows the recovery")))
                    .isEqualTo("0");
            for (int n = 0; n < 15; n++) {
                producer.send(new ProducerRecord<>(topic, 0, null, "busy " + n)).get();
            }
            var _ = producer.send(new ProducerRecord<>(topic, 1, null, "in doubt"));
            producer.flush();

            assertThat(producer.send(new ProducerRecord<>(topic, 0, null, "after")))
                    .succeedsWithin(GatewayRig.PATIENCE);
        }
    }

    /** Like kafkajs, it passes the numbers of a batch that has failed to its next one. */
    @KnownBug("NEW-KAFKA-50")
    @Test
    void soDoesAProducerThatNeverRaisesItsEpoch() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            String topic;
            long producer;
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                topic = gatewayRig.topic(1);
                producer = RawKafkaClient.newProducerId(port);
                produceAs(producer, topic, 0, "before");
            }
            backUp(gatewayRig);
            restoreAndRecover(gatewayRig);

            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                var outcomes = new ArrayList<String>();
                for (int n = 0; n < 10; n++) {
                    outcomes.add(produceAs(producer, topic, 1, "after " + n));
                }

                assertThat(outcomes).contains("1");
            }
        }
    }

    @Test
    void aProducerThatBeganAfterARecoveryGoesOnThroughARestartOfItsGateway() throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            String topic;
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                topic = gatewayRig.topic(1);
            }
            backUp(gatewayRig);
            restoreAndRecover(gatewayRig);
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:");
                    var other = gatewayRig.producer("bootstrap.servers=127.0.0.1:" + port)) {
                other.send(new ProducerRecord<>(topic, "has the doubt stored")).get();
            }

            try (var producer = gatewayRig.producer("bootstrap.servers=127.0.0.1:" + port)) {
                try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                    producer.send(new ProducerRecord<>(topic, "before")).get();
                }
                try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                    assertThat(producer.send(new ProducerRecord<>(topic, "after")))
                            .succeedsWithin(GatewayRig.PATIENCE);
                }
            }
        }
    }

    private List<String> logAfterARetry(boolean survives) throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            String topic;
            try (TallyProcess gateway = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                topic = gatewayRig.topic(1);
                String registers = Register.topicOf(gatewayRig.exchange.roster().memberName(OWNER));
                assertThat(List.of(topic, registers))
                        .flatMap(name -> gatewayRig.client.topic(name).join().groups())
                        .containsExactly(0, 1);
                backUp(gatewayRig);
                assertThat(produce(topic)).isEqualTo("0");
                if (!survives) {
                    gateway.close();
                }
                restoreAndRecover(gatewayRig);
                if (survives) {
                    gateway.awaitExit().failedSaying("A recovery has lost");
                }
            }
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produce(topic)).isEqualTo(survives ? "0" : "UNKNOWN_SERVER_ERROR");
            }
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:");
                    var producer = gatewayRig.producer("bootstrap.servers=127.0.0.1:" + port)) {
                assertThat(produce(topic))
                        .as("at the gateway after that")
                        .isEqualTo(survives ? "0" : "UNKNOWN_SERVER_ERROR");
                producer.send(new ProducerRecord<>(topic, "new")).get();
            }
            return gatewayRig.log(topic).stream().map(Message::text).toList();
        }
    }

    private String produce(String topic) throws IOException {
        return produce(port, topic, 0, "a");
    }

    private String produceAs(long producer, String topic, int sequence, String value) throws IOException {
        return produce(port, topic, 0, RawKafkaClient.records(Compression.NONE, producer, 0, sequence, value));
    }

    private static String produce(int port, String topic, int partition, String value) throws IOException {
        return produce(port, topic, partition, RawKafkaClient.records(Compression.NONE, 1, 0, 0, value));
    }

    private static String produce(int port, String topic, int partition, MemoryRecords records) throws IOException {
        try (var client = new RawKafkaClient(port)) {
            return client.produceUntilSettled(topic, partition, records);
        }
    }
}
