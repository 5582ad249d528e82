package org.tallystick.gateway.habits;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientSoftwareTest {
    @ParameterizedTest
    @CsvSource({
        "librdkafka, 2.0.2, LIBRDKAFKA",
        "confluent-kafka-dotnet, 2.3.0, LIBRDKAFKA",
        "a-wrapper, 1.0-librdkafka-2.3.0, LIBRDKAFKA",
        "kgo, 1.22.5, OTHER",
        "sarama, v1.62.0, OTHER",
        "kafka-python, 2.3.0, UNNAMED",
        "apache-kafka-java, 4.4.0, JAVA"
    })
    void onlyLibrdkafkaAndItsWrappersAreTakenForIt(String name, String version, ClientSoftware expected) {
        assertThat(ClientSoftware.named(name, version)).isEqualTo(expected);
    }
}
