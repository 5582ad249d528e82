package org.tallystick.bench.broker.kafka;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.bench.workload.StreamSpec;
import org.tallystick.bench.workload.SubscriberGroup;
import org.tallystick.bench.workload.Workload;
import org.tallystick.faults.control.Fault;

/**
 * Refuses, before anything starts, a workload that Kafka could only fail for reasons of our making.
 *
 * @param openFiles what one process may hold
 * @param clientMemoryBytes what all clients together may use
 */
record KafkaLimits(long openFiles, long clientMemoryBytes) {
    /** Jars, listeners, and the links between brokers. */
    private static final int SPARE_FILES = 1_500;
    /** Each Kafka client has a thread, a selector, buffers and some hundreds of metrics to itself. */
    private static final long BYTES_PER_CLIENT = 2L << 20;

    static KafkaLimits ofThisMachine(boolean holdsEverything) {
        if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system)) {
            return new KafkaLimits(Long.MAX_VALUE, Long.MAX_VALUE);
        }
        return new KafkaLimits(
                system.getMaxFileDescriptorCount(), holdsEverything ? system.getTotalMemorySize() / 3 : Long.MAX_VALUE);
    }

    static void requireSupported(Workload workload) {
        for (FaultSpec fault : workload.faults()) {
            if (fault.action() != Fault.PAUSE && fault.action() != Fault.CRASH) {
                throw new IllegalArgumentException("The Kafka targets can pause and crash a broker, but cannot apply '"
                        + fault.action().label()
                        + "'. Remove that fault from the workload, or use --target tallystick.");
            }
        }
        if (!workload.rttMs().isEmpty()) {
            throw new IllegalArgumentException(
                    "The Kafka targets cannot add the delays of rtt_ms, and would look faster"
                            + " without them. Remove rtt_ms, and compare on machines that are really that far apart.");
        }
    }

    /** A broker holds a file for each partition, and a socket for each client that uses a partition that it leads. */
    void requireRoomFor(Workload workload) {
        long partitions = workload.streams().stream()
                .mapToLong(StreamSpec::partitionCount)
                .sum();
        long room = Math.min(openFiles - SPARE_FILES - partitions, clientMemoryBytes / BYTES_PER_CLIENT);
        if (clientsOf(workload) <= room) {
            return;
        }
        String advice = "Use fewer topics or partitions.";
        for (int percent = (int) Math.min(100, workload.clientScale() * 100); percent > 0; percent--) {
            if (clientsOf(workload.withScales(workload.scale(), percent / 100.0)) <= room) {
                advice = "Try --client-scale " + percent / 100.0 + " or less, and give the other target the same.";
                break;
            }
        }
        throw new IllegalArgumentException(String.format(
                Locale.ROOT,
                "%,d Kafka clients on %,d partitions do not fit here: there is room for %,d. Each needs a thread, about"
                        + " 2 MiB, and a socket at every broker, and a process may hold %,d open files. %s",
                clientsOf(workload),
                partitions,
                Math.max(0, room),
                openFiles,
                advice));
    }

    private static long clientsOf(Workload workload) {
        long clients = 0;
        for (StreamSpec stream : workload.streams()) {
            clients += (long) stream.topics() * workload.scaledClients(stream.publishers());
            for (SubscriberGroup group : stream.subscribers()) {
                clients += (long) group.copies() * workload.scaledClients(group.split());
            }
        }
        return clients;
    }
}
