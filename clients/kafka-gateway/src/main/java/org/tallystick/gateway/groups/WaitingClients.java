package org.tallystick.gateway.groups;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.tallystick.client.RollCall.Reading;

/**
 * The clients that a native reader has kept from their groups' offsets. One can lose its session while it waits, and go on asking just as a
 * tool does. So the claim lists them for the next gateway, among the {@link ConsumerTrace}s. It has no thread or clock.
 */
final class WaitingClients {
    /** Stands for the group in a waiting client's trace. Format level 2 takes that for a consumer of no group, which has timed out. */
    private static final long WAITING = 0;

    private static final int MAX_CLIENTS = 2048;

    /** Only seconds in which the gateway serves are counted, since nobody is heard in the others. */
    private static final int FORGET_SECONDS = 600;

    private final SequencedMap<ConsumerTrace, Integer> secondsLeft = new LinkedHashMap<>();

    static boolean isOne(ConsumerTrace trace) {
        return trace.group() == WAITING;
    }

    static ConsumerTrace traceOf(Reading reading, ClientName client) {
        return new ConsumerTrace(
                WAITING,
                ConsumerTrace.hashOf(reading.topic() + " " + reading.group()),
                ConsumerTrace.hashOf(client.host() + " " + client.clientId()),
                0,
                0);
    }

    void add(ConsumerTrace client) {
        secondsLeft.put(client, FORGET_SECONDS);
        if (secondsLeft.size() > MAX_CLIENTS) {
            secondsLeft.pollFirstEntry();
        }
    }

    void remove(ConsumerTrace client) {
        secondsLeft.remove(client);
    }

    boolean contains(ConsumerTrace client) {
        return secondsLeft.containsKey(client);
    }

    /** Their order changes only when one comes or goes, so a client that goes on waiting costs no write. */
    Stream<ConsumerTrace> traces() {
        return secondsLeft.keySet().stream();
    }

    void onSecondServed() {
        secondsLeft.replaceAll((_, left) -> left - 1);
        secondsLeft.values().removeIf(left -> left <= 0);
    }
}
