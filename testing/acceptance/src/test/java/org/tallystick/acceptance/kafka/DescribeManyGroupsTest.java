package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An app has room for about 100,000 groups, and Kafka's tools describe all that they are asked about in one request. */
@SuppressWarnings("NullAway.Init")
class DescribeManyGroupsTest {
    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    @Test
    void overTwoThousandGroupsWithNoConsumersCanBeDescribed() throws Exception {
        int count = 2_001;
        List<String> groups =
                IntStream.range(0, count).mapToObj(n -> "job-" + n).toList();
        try (Admin admin = Admin.create(gatewayRig.settings())) {
            assertThat(admin.describeConsumerGroups(groups).all().get()).hasSize(count);
        }
    }
}
