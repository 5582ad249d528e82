package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;

/** Runs testing/kafka-programs/PaymentsApp.java. */
final class SpringRun {
    private SpringRun() {}

    static void run(ProgramStage stage) throws Exception {
        Stream.of("customs.payments", "customs.paid")
                .forEach(topic -> stage.rig.client.createTopic(topic, 1).join());
        stage.startJava(
                        "spring",
                        "payments.PaymentsApp",
                        "--profile=" + stage.profile,
                        "--spring.kafka.bootstrap-servers=" + stage.gateways,
                        "--spring.kafka.consumer.auto-offset-reset=earliest",
                        "--server.address=127.0.0.1",
                        "--server.port=0")
                .awaitOutput("Netty started");
        try (var producer = stage.rig.producer()) {
            IntConsumer pay = n -> producer.send(new ProducerRecord<>("customs.payments", "message " + n));
            IntStream.range(0, 100).forEach(pay);
            awaitHandled(stage, 100);
            stage.feedThroughFaults(100, 500, pay);
            awaitHandled(stage, 500);
        }
        AppSet own = AppSet.of("customs");
        assertThat(stage.rig.client.topic("customs.payments-dlt").join().access())
                .isEqualTo(new Access(own, own));
    }

    /** A listener may be given records again after a rebalance, with any broker. */
    private static void awaitHandled(ProgramStage stage, int count) {
        Map<String, List<String>> expected = GatewayRig.messages(0, count).stream()
                .collect(Collectors.groupingBy(
                        payment -> payment.endsWith("0") ? "customs.payments-dlt" : "customs.paid"));
        expected.forEach((topic, payments) -> {
            ProgramStage.await(
                    topic + " had the last payment",
                    () -> stage.awaitLog(topic, payments.size()).stream()
                            .map(Message::text)
                            .anyMatch(payments.getLast()::equals));
            assertThat(stage.rig.log(topic).stream().map(Message::text).distinct())
                    .isEqualTo(payments);
        });
    }
}
