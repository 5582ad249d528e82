package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.MemberListener;
import org.tallystick.config.MirrorAddress;

/** The mirrors that a client knows, and which of them it is leaving alone. They are no members, so no {@link Route} counts them. */
public final class Mirrors {
    /** So many failures within a minute rest them all, or a long list of dead ones would cost a timeout each. */
    private static final int FAILURES_OF_ALL = 2;

    private final Scheduler scheduler;
    private final Network network;
    private final MemberListener listener;
    private final List<MirrorAddress> all;
    private final Map<MirrorAddress, Long> failedAtMicros = new HashMap<>(0);

    Mirrors(Scheduler scheduler, Network network, MemberListener listener, List<MirrorAddress> all) {
        this.scheduler = scheduler;
        this.network = network;
        this.listener = listener;
        this.all = all;
    }

    public boolean areNone() {
        return all.isEmpty();
    }

    /** For a backlog that the members have too. */
    public boolean areAvailable() {
        if (areNone()) {
            return false;
        }
        failedAtMicros.values().removeIf(micros -> scheduler.now() - micros >= MEMORY_MICROS);
        return failedAtMicros.size() < FAILURES_OF_ALL
                && !failedAtMicros.keySet().containsAll(all);
    }

    public boolean isWell(MirrorAddress mirror) {
        Long failedAt = failedAtMicros.get(mirror);
        return failedAt == null || scheduler.now() - failedAt >= MEMORY_MICROS;
    }

    /** Otherwise at random, which spreads a crowd over them. */
    public List<MirrorAddress> allWellOnesFirst() {
        var order = new ArrayList<>(all.stream().distinct().toList());
        Collections.rotate(order, scheduler.random().nextInt(order.size()));
        order.sort(Comparator.comparing(mirror -> !isWell(mirror)));
        return order;
    }

    public Network.Connection connect(MirrorAddress mirror, Network.Receiver receiver) {
        return network.connect(mirror, receiver);
    }

    public void onFailed(MirrorAddress mirror, String why) {
        failedAtMicros.put(mirror, scheduler.now());
        tell(mirror, why);
    }

    /** Without holding it against the mirror. */
    public void tell(MirrorAddress mirror, String why) {
        scheduler.later(() -> listener.onMirrorFailed("Leaving the mirror " + mirror + ": " + why));
    }
}
