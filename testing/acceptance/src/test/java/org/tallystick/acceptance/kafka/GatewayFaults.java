package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.faults.control.Fault;

/**
 * Seeded faults within the threat model. With an even seed two members lie. With an odd one, one lies and another keeps
 * losing its disk. In both, the gateway's home is a liar for some seeds, and anyone may crash, freeze or be cut off.
 */
final class GatewayFaults {
    private static final List<Fault> LIES =
            List.of(Fault.TAMPER, Fault.EQUIVOCATE, Fault.STALE, Fault.CENSOR, Fault.STRIP_TAGS, Fault.DRAG);
    private static final List<Integer> ALL = IntStream.range(0, 7).boxed().toList();

    final List<Integer> liars;
    final Map<Fault, Long> fired = new TreeMap<>();
    private final FaultyExchange exchange;
    private final Random random;
    private final int forgetful;

    GatewayFaults(FaultyExchange exchange, long seed) {
        this.exchange = exchange;
        this.random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<Integer> others = some(7).stream().filter(member -> member != 0).toList();
        int first = seed % 4 < 2 ? 0 : others.get(0);
        this.liars = seed % 2 == 0 ? List.of(first, others.get(1)) : List.of(first);
        this.forgetful = others.get(1);
    }

    /** Each round is two lies at once, and an accident as soon as the clients get on despite them. */
    void blow(int rounds, Runnable awaitProgress) throws InterruptedException {
        for (int round = 0; round < rounds; round++) {
            Fault lie = LIES.get(round % LIES.size());
            Fault other = LIES.get((round + 1 + random.nextInt(LIES.size() - 1)) % LIES.size());
            ActiveFault first = begin(lie, liars, 250);
            ActiveFault second = begin(other, liars, 250);
            awaitProgress.run();
            Thread.sleep(random.nextInt(1_500));
            accident(round);
            Thread.sleep(random.nextInt(2_000));
            end(lie, first);
            end(other, second);
        }
        assertThat(fired).as("faults that took effect").containsKeys(Fault.CRASH, Fault.PAUSE, Fault.EQUIVOCATE);
    }

    private void accident(int round) throws InterruptedException {
        switch (round % 5) {
            case 0 -> hold(Fault.PAUSE, some(random.nextInt(1, 4)), 5_000);
            case 1 -> hold(liars.contains(forgetful) ? Fault.CRASH : Fault.WIPE, List.of(forgetful), 1_000);
            case 2 -> {
                // Slow syncs, so that the power cut finds writes to lose.
                ActiveFault slow = begin(Fault.SLOW_DISK, ALL, 60);
                Thread.sleep(random.nextInt(300, 900));
                hold(Fault.CRASH, ALL, 500);
                end(Fault.SLOW_DISK, slow);
            }
            case 3 -> hold(Fault.ISOLATE, some(random.nextInt(1, 4)), 4_000);
            default -> hold(Fault.CRASH, some(random.nextInt(1, 4)), 1_500);
        }
    }

    private void hold(Fault fault, List<Integer> members, long millis) throws InterruptedException {
        ActiveFault active = begin(fault, members, 0);
        Thread.sleep(millis);
        end(fault, active);
    }

    private ActiveFault begin(Fault fault, List<Integer> members, long millis) {
        GatewayStorm.note(fault + " " + members);
        return exchange.begin(fault, members, fault.takesMillis() ? millis : 0);
    }

    private void end(Fault fault, ActiveFault active) {
        active.end();
        if (active.fired() > 0) {
            fired.merge(fault, active.fired(), Long::sum);
        }
    }

    private List<Integer> some(int count) {
        var members = new ArrayList<>(ALL);
        Collections.shuffle(members, random);
        return members.subList(0, count);
    }
}
