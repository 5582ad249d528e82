package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.Fault;
import org.tallystick.faults.FaultSwitches;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;

/** Censors, equivocates, tampers and feigns staleness between a node and its peers. Heartbeats stay healthy. Thread-safe. */
public final class PeerLies {
    private final LyingMember lyingMember;
    private final ProofForger proofForger;
    private final TrimForger trims;
    private final Equivocator equivocator;
    private final Spammer spammer;

    private final Smuggler smuggler;

    public PeerLies(LyingMember lyingMember, Spammer spammer) {
        this.smuggler = new Smuggler(lyingMember.switches());
        this.lyingMember = lyingMember;
        this.proofForger = new ProofForger(lyingMember);
        this.trims = new TrimForger(lyingMember);
        this.equivocator = new Equivocator(lyingMember);
        this.spammer = spammer;
    }

    /** What the node is shown in place of a peer's message; null for nothing. */
    public @Nullable PeerMessage onReceive(PeerMessage message) {
        if (message instanceof Proposal proposal) {
            if (lyingMember.switches().isOn(Fault.EQUIVOCATE)) {
                equivocator.overhear(proposal);
            }
            if (isFlooding()) {
                spammer.overhear(proposal);
            }
        } else if (message instanceof Relay relay && lyingMember.switches().isOn(Fault.CENSOR)) {
            List<Submission> kept = lyingMember.uncensored(relay.submissions());
            return kept.isEmpty() ? null : new Relay(kept, relay.isLate());
        }
        return message;
    }

    public Smuggler smuggler() {
        return smuggler;
    }

    /** Learns from a message that the node sends. */
    public void overhear(PeerMessage message) {
        if (message instanceof Proposal proposal) {
            smuggler.overhear(proposal);
        }
        if (message instanceof Envelope || isFlooding()) {
            spammer.overhear(message);
        }
    }

    private boolean isFlooding() {
        FaultSwitches switches = lyingMember.switches();
        return switches.isOn(Fault.SPAM) || switches.isOn(Fault.FORGE) || switches.isOn(Fault.PARTIAL_TAGS);
    }

    /** What {@code peer} is sent in place of the node's message; null for nothing. */
    public @Nullable PeerMessage onSend(int peer, PeerMessage message) {
        FaultSwitches switches = lyingMember.switches();
        overhear(message);
        return switch (message) {
            case Envelope _
            when switches.isOn(Fault.WITHHOLD_VOTES) -> {
                switches.fire(Fault.WITHHOLD_VOTES, 1);
                yield null;
            }
            case Proposal proposal when switches.isOn(Fault.EQUIVOCATE) -> equivocator.retell(peer, proposal);
            case Envelope envelope when switches.isOn(Fault.EQUIVOCATE) -> equivocator.retell(peer, envelope);
            case Heartbeat heartbeat when switches.isOn(Fault.STALE) -> withoutNews(heartbeat);
            case HistoryReply reply
            when switches.isOn(Fault.STALE) && !reply.ranges().isEmpty() -> {
                switches.fire(Fault.STALE, 1);
                yield new HistoryReply(reply.id(), List.of());
            }
            case HistoryReply reply
            when switches.isOn(Fault.TAMPER) && !reply.ranges().isEmpty() -> tampered(reply);
            case LockChain chain
            when switches.isOn(Fault.TAMPER) && !chain.batches().isEmpty() -> tampered(chain);
            case Proposal proposal when switches.isOn(Fault.SMUGGLE) -> smuggler.retell(proposal);
            case Proposal proposal when switches.isOn(Fault.STRIP_TAGS) -> withoutTags(proposal);
            case Relay relay when switches.isOn(Fault.STRIP_TAGS) -> withoutTags(relay);
            default -> message;
        };
    }

    private Proposal withoutTags(Proposal proposal) {
        lyingMember.switches().fire(Fault.STRIP_TAGS, 1);
        return new Proposal(proposal.entries().stream()
                .map(entry -> new Proposal.Entry(
                        entry.view(),
                        entry.batch(),
                        entry.authenticators().stream()
                                .map(Authenticator::withoutTags)
                                .toList()))
                .toList());
    }

    private Relay withoutTags(Relay relay) {
        lyingMember.switches().fire(Fault.STRIP_TAGS, 1);
        return new Relay(
                relay.submissions().stream()
                        .map(real -> new Submission(
                                real.slice(), real.authenticator().withoutTags()))
                        .toList(),
                relay.isLate());
    }

    /** A peer that believes this survey thinks that it has caught up. Only a survey counts: the rest answer nobody. */
    private Heartbeat withoutNews(Heartbeat truth) {
        lyingMember
                .switches()
                .fire(Fault.STALE, truth.survey() != null && !truth.heights().isEmpty() ? 1 : 0);
        return new Heartbeat(
                truth.boot(),
                truth.number(),
                truth.fitToLead(),
                truth.wantsSurvey(),
                truth.survey(),
                truth.opinion(),
                List.of());
    }

    private @Nullable PeerMessage tampered(HistoryReply reply) {
        lyingMember.switches().fire(Fault.TAMPER, 1);
        var random = ThreadLocalRandom.current();
        var ranges = new ArrayList<>(reply.ranges());
        var starts = new ArrayList<>(reply.starts());
        int victim = random.nextInt(ranges.size());
        CertifiedRange range = ranges.get(victim);
        int die = random.nextInt(8);
        if (die == 0) {
            return null;
        } else if (die == 1) {
            ranges.remove(victim);
        } else if (die < 5 && !starts.isEmpty()) {
            starts.set(0, trims.forge(starts.getFirst()));
        } else if (die == 2 && starts.size() < HistoryQuery.MAX_PARTITIONS) {
            ranges.set(victim, new CertifiedRange(List.of(range.last()), range.certificate()));
            starts.add(trims.inventStartBefore(range.last()));
        } else {
            ranges.set(victim, proofForger.forge(range));
        }
        return new HistoryReply(reply.id(), ranges, starts);
    }

    private PeerMessage tampered(LockChain chain) {
        lyingMember.switches().fire(Fault.TAMPER, 1);
        CertifiedRange forged = proofForger.forge(new CertifiedRange(chain.batches(), chain.proof()));
        return new LockChain(forged.certificate(), forged.batches());
    }
}
