package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * A Kafka broker that formats its folder if need be, and writes its counters twice a second. Kafka is called by
 * reflection, because its broker is not on our build's class path.
 */
public final class BrokerMain {
    /** The value of Kafka's BrokerState metric once it serves clients. */
    private static final long RUNNING = 3;

    private BrokerMain() {}

    /** Takes the settings file, the cluster's ID and the file for the counters. */
    public static void main(String[] args) throws ReflectiveOperationException {
        Thread.ofPlatform().daemon().start(() -> report(Path.of(args[2])));
        String[] format = {"format", "--ignore-formatted", "--config", args[0], "--cluster-id=" + args[1]};
        Class.forName("kafka.tools.StorageTool")
                .getMethod("execute", String[].class, PrintStream.class)
                .invoke(null, format, System.out);
        Class.forName("kafka.Kafka").getMethod("main", String[].class).invoke(null, (Object) new String[] {args[0]});
    }

    private static void report(Path file) {
        BrokerCounters before = BrokerCounters.read(file);
        long gained = before.leadershipsGained();
        long ledBefore = 0;
        try {
            while (true) {
                long led = metric("ReplicaManager,name=LeaderCount", "Value");
                gained += Math.max(0, led - ledBefore);
                ledBefore = led;
                long sent = before.bytesSent()
                        + metric("BrokerTopicMetrics,name=BytesOutPerSec", "Count")
                        + metric("BrokerTopicMetrics,name=ReplicationBytesOutPerSec", "Count");
                new BrokerCounters(metric("KafkaServer,name=BrokerState", "Value") == RUNNING, sent, gained)
                        .write(file);
                Thread.sleep(500);
            }
        } catch (IOException | InterruptedException e) {
            System.err.println("This broker's counters will stand still from now on: " + e);
        }
    }

    private static long metric(String name, String attribute) {
        try {
            var bean = new ObjectName("kafka.server:type=" + name);
            return ((Number) ManagementFactory.getPlatformMBeanServer().getAttribute(bean, attribute)).longValue();
        } catch (JMException | RuntimeException notRegisteredYet) {
            return 0;
        }
    }
}
