package org.tallystick.client.engine.publish;

import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.KnownRecovery;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.wire.ToClient;

/**
 * Holds back a proof of what was logged before a slice was sent, until it is known that no recovery has lost it. A lost batch keeps
 * its certificate. On its proof a resend would be acknowledged though it is not in the log (P1), and a slice that can still be logged
 * would be renumbered (P4).
 *
 * <p>A quorum, asked after the proof came, must first settle which recovery is the last. A proof from that recovery's views then
 * passes, and an earlier one once f + 1 members that name the recovery have sent it. Any f + 1 would not do, since the honest one among
 * them may have yet to enact it.
 */
final class ProofScreen {
    /** Hears a proof that has passed. It has not been verified yet. Returns whether it has settled a slice. */
    interface Receiver {
        boolean accept(Link from, ToClient proof) throws InvalidProofException;
    }

    /** For each member. What is dropped comes again with the slice's next hedge. */
    private static final int MAX_HELD_BYTES = 2 * SendController.MAX_WINDOW_BYTES;

    /** One for the next proof, and two for the copies of the last one that come after it has passed. */
    private static final int PROMPT_ROUNDS = 3;

    private final class Held {
        final Link from;
        final ToClient proof;
        final CertifiedHeader batch;
        /** Equal for two members' proofs of the same thing, whose certificates may differ. */
        final Object fact;

        final int factHash;
        final int sendersRecovery;
        final int sendersKeyEpoch;
        final int bytes;
        final long cameAtMicros = scheduler.now();
        boolean isAskedAbout;

        /** Whether a quorum has settled the last recovery since it came. */
        boolean isDated;

        Held(Link from, ToClient proof, CertifiedHeader batch, Object fact) {
            this.from = from;
            this.proof = proof;
            this.batch = batch;
            this.fact = fact;
            this.factHash = fact.hashCode();
            this.sendersRecovery = from.recovery();
            this.sendersKeyEpoch = route.keyEpochOf(from.member);
            this.bytes = proof.encode().length;
        }

        boolean showsTheSameAs(Held other) {
            return factHash == other.factHash && fact.equals(other.fact);
        }
    }

    private final Scheduler scheduler;
    private final Route route;
    private final Receiver receiver;
    private final IntConsumer askEveryone;
    private final KnownRecovery known;
    private final Scheduler.Alarm ask;
    private final List<Held> held = new ArrayList<>(0);
    private final int[] heldBytes;
    private boolean isAsking;
    private int promptRoundsLeft;
    private long notBeforeMicros = Long.MIN_VALUE / 2;

    /** @param askEveryone sends a partition's slices to all members, so that each answers with its own proofs */
    ProofScreen(Scheduler scheduler, Route route, Receiver receiver, IntConsumer askEveryone) {
        this.scheduler = scheduler;
        this.route = route;
        this.receiver = receiver;
        this.askEveryone = askEveryone;
        // A slice that is signed for a recovery must not be denied on a proof which that recovery has lost.
        this.known = route.knownRecovery;
        this.ask = scheduler.alarm(this::ask);
        this.heldBytes = new int[Group.MAX_SIZE];
    }

    void hold(Link from, ToClient.Logged logged) {
        SliceProof proof = logged.proof();
        hold(new Held(
                from,
                logged,
                proof.batch(),
                List.of(proof.header(), proof.batch().header())));
    }

    void hold(Link from, ToClient.SliceTrimmed trimmed) {
        SequenceProof proof = trimmed.proof();
        hold(new Held(from, trimmed, proof.trim().batch(), List.of(proof.trim().partition(), proof.entry())));
    }

    private void hold(Held news) {
        if (!held.isEmpty() && isOld(held.get(0))) {
            remove(this::isOld);
        }
        if (heldBytes[news.from.member] >= MAX_HELD_BYTES) {
            return;
        }
        heldBytes[news.from.member] += news.bytes;
        held.add(news);
        if (isVouchedFor(held.stream().filter(news::showsTheSameAs).toList())) {
            pass(news::showsTheSameAs);
        } else {
            ask.setIn(notBeforeMicros - scheduler.now());
        }
    }

    /** P1: answers to a question from before a resend say nothing of a loss between the two. */
    void onResend(int partition) {
        for (Held one : held) {
            if (one.batch.header().partition() == partition) {
                one.isAskedAbout = false;
                one.isDated = false;
                ask.setIn(notBeforeMicros - scheduler.now());
            }
        }
    }

    private boolean isVouchedFor(List<Held> copies) {
        long senders = copies.stream()
                .filter(one -> !isSurelyLost(one))
                .filter(one -> one.sendersRecovery >= known.number())
                .filter(one -> one.sendersKeyEpoch == route.keyEpochOf(one.from.member))
                .mapToInt(one -> one.from.member)
                .distinct()
                .count();
        return senders > route.members.maxFaulty() && copies.stream().anyMatch(one -> one.isDated);
    }

    private boolean isSurelyLost(Held one) {
        KeptHead kept = known.keptOf(one.batch.header().partition());
        return kept != null && kept.surelyGivesUp(one.batch.certificate());
    }

    private boolean isOld(Held one) {
        return scheduler.now() - one.cameAtMicros > TIMEOUT_MICROS;
    }

    private void ask() {
        if (isAsking || held.stream().allMatch(one -> one.isAskedAbout)) {
            return;
        }
        isAsking = true;
        held.forEach(one -> one.isAskedAbout = true);
        QuorumQuery.askForLastRecovery(route, known, stated -> conclude(stated));
    }

    private void conclude(List<Integer> stated) {
        isAsking = false;
        known.conclude(stated);
        if (known.isSettledBy(stated)) {
            held.forEach(one -> one.isDated = one.isAskedAbout);
            pass(one -> one.isDated && one.batch.recovery() >= known.number());
            Set<Held> vouchedFor = held.stream().collect(Collectors.groupingBy(one -> one.fact)).values().stream()
                    .filter(this::isVouchedFor)
                    .flatMap(List::stream)
                    .collect(Collectors.toSet());
            pass(vouchedFor::contains);
        }
        List<Integer> inDoubt = held.stream()
                .filter(one -> one.isAskedAbout)
                .map(one -> one.batch.header().partition())
                .distinct()
                .toList();
        if (!inDoubt.isEmpty() && !route.isOffline()) {
            inDoubt.forEach(askEveryone::accept);
            if (promptRoundsLeft > 0) {
                promptRoundsLeft--;
            } else {
                notBeforeMicros = scheduler.now() + RETRY_MICROS;
            }
        }
        ask.setIn(notBeforeMicros - scheduler.now());
    }

    private void pass(Predicate<Held> hasPassed) {
        for (Held one : remove(hasPassed)) {
            try {
                if (receiver.accept(one.from, one.proof) && one.batch.recovery() < known.number()) {
                    // P8: the pause is for questions that lead nowhere. Every kept proof needs one, and would cost a
                    // second.
                    promptRoundsLeft = PROMPT_ROUNDS;
                    notBeforeMicros = Math.min(notBeforeMicros, scheduler.now());
                }
            } catch (InvalidProofException e) {
                one.from.fail(e);
            }
        }
    }

    private List<Held> remove(Predicate<Held> isChosen) {
        List<Held> chosen = held.stream().filter(isChosen).toList();
        held.removeIf(isChosen);
        chosen.forEach(one -> heldBytes[one.from.member] -= one.bytes);
        return chosen;
    }
}
