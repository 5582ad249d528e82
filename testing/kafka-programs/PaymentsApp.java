package payments;

import java.nio.file.Path;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.annotation.RetryableTopic;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;

/**
 * A Spring Boot app that reads payments with Spring Kafka, and sends every tenth to the dead letters after a retry. It confirms
 * the others with the shaded client, beside Spring's own Netty and Jackson.
 */
@SpringBootApplication
public class PaymentsApp {
    private final Publisher confirmations;

    PaymentsApp(@Value("${profile}") String profile) {
        confirmations = TallyClient.connect(Path.of(profile), ClientOptions.DEFAULT).newPublisher(PublisherOptions.DEFAULT);
    }

    public static void main(String[] args) {
        SpringApplication.run(PaymentsApp.class, args);
    }

    @RetryableTopic(attempts = "2")
    @KafkaListener(topics = "customs.payments", groupId = "payments")
    void pay(String payment) {
        if (payment.endsWith("0")) {
            throw new IllegalStateException("Refused " + payment);
        }
        confirmations.send(OutgoingMessage.ofText("customs.paid", payment)).join();
    }
}
