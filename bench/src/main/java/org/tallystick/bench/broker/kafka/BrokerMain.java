package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.management.JMException;
import javax.management.ObjectName;
import org.tallystick.bench.workload.Value;

/**
 * A Kafka broker that formats its folder if need be, prints its counters twice a second, and ends when its input does,
 * which is when the runner has gone. Kafka is called by reflection because its broker is not on our build's class path.
 */
public final class BrokerMain {
    /** The value of Kafka's BrokerState metric once it serves clients. */
    static final long RUNNING = 3;

    private BrokerMain() {}

    /** Takes the settings file and the cluster's ID. */
    public static void main(String[] args) throws ReflectiveOperationException {
        PrintStream counters = System.out;
        System.setOut(System.err);
        Thread.ofPlatform().daemon().start(BrokerMain::haltWithParent);
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
                .scheduleAtFixedRate(() -> counters.println(sample()), 0, 500, TimeUnit.MILLISECONDS);
        String[] format = {"format", "--ignore-formatted", "--config", args[0], "--cluster-id=" + args[1]};
        Class.forName("kafka.tools.StorageTool")
                .getMethod("execute", String[].class, PrintStream.class)
                .invoke(null, format, System.err);
        Class.forName("kafka.Kafka").getMethod("main", String[].class).invoke(null, (Object) new String[] {args[0]});
    }

    /** The broker's state, the bytes of records that it has sent, and how many partitions it leads. */
    private static String sample() {
        long sent = metric("BrokerTopicMetrics,name=BytesOutPerSec", "Count")
                + metric("BrokerTopicMetrics,name=ReplicationBytesOutPerSec", "Count");
        return metric("KafkaServer,name=BrokerState", "Value") + " " + sent + " "
                + metric("ReplicaManager,name=LeaderCount", "Value");
    }

    private static long metric(String name, String attribute) {
        try {
            var bean = new ObjectName("kafka.server:type=" + name);
            return ((Number) ManagementFactory.getPlatformMBeanServer().getAttribute(bean, attribute)).longValue();
        } catch (JMException | RuntimeException notRegisteredYet) {
            return 0;
        }
    }

    private static void haltWithParent() {
        try {
            System.in.readAllBytes();
        } catch (IOException e) {
            System.err.println("Lost the runner: " + e);
        }
        Runtime.getRuntime().halt(0);
    }
}
