package org.tallystick.node.peers;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Introduction;
import org.tallystick.ledger.rate.TokenBucket;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.work.Worker;

/**
 * Has every node check a new app's credential, and agree on a key with it, while the app is still looking up its topic. Otherwise that
 * work would hold up all the slices that travel with its first. What is dropped here is simply done then. Thread-safe.
 */
public final class Introductions {
    /** For each member. That is about a tenth of a core. */
    static final int APPS_PER_SECOND = 500;

    private final int ownMember;
    private final Inspector inspector;
    private final Consumer<Introduction> broadcast;
    private final Worker worker;
    private final LongSupplier clockMicros;
    private final TokenBucket[] rateByMember;
    private final int[] waitingByMember;
    private final List<Credential> untold = new ArrayList<>();

    public Introductions(
            Seat seat, Inspector inspector, Consumer<Introduction> broadcast, Worker worker, LongSupplier clockMicros) {
        this.ownMember = seat.member();
        this.inspector = inspector;
        this.broadcast = broadcast;
        this.worker = worker;
        this.clockMicros = clockMicros;
        rateByMember = TokenBucket.several(seat.size(), 1_000_000 / APPS_PER_SECOND, APPS_PER_SECOND);
        waitingByMember = new int[seat.size()];
    }

    public synchronized void onConnected(Credential credential) {
        if (!inspector.remembers(credential) && admit(ownMember, credential)) {
            untold.add(credential);
            worker.execute(() -> prepareFor(credential));
        }
    }

    synchronized void onIntroduction(int member, Introduction introduction) {
        for (Credential credential : introduction.credentials()) {
            if (admit(member, credential)) {
                worker.execute(() -> prepareFor(credential));
            }
        }
    }

    private boolean admit(int member, Credential credential) {
        boolean isAdmitted = credential.app().member() == member
                && waitingByMember[member] < APPS_PER_SECOND
                && rateByMember[member].trySpend(clockMicros.getAsLong());
        waitingByMember[member] += isAdmitted ? 1 : 0;
        return isAdmitted;
    }

    private void prepareFor(Credential credential) {
        List<Credential> news;
        synchronized (this) {
            waitingByMember[credential.app().member()]--;
            List<Credential> first = untold.subList(0, Math.min(untold.size(), Introduction.MAX_CREDENTIALS));
            news = List.copyOf(first);
            first.clear();
        }
        if (!news.isEmpty()) {
            broadcast.accept(new Introduction(news));
        }
        inspector.prepareFor(credential);
    }
}
