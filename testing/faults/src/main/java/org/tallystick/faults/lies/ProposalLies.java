package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.BundleId;

/** A leader's lies. */
final class ProposalLies extends LieFamily {
    private static final long MIN_DRAG_MICROS = 100_000;
    private static final long MAX_DRAG_MICROS = 3_000_000;

    private static final List<Lie> CORRUPTIONS = List.of(
            Lie.FORGED_SLICE,
            Lie.FORGED_SLICE_CALLED_INHERITED,
            Lie.GOOD_TAGS_ON_A_BAD_SIGNATURE,
            Lie.REPLAYED_SLICE,
            Lie.SKIPPED_SLICE,
            Lie.FALSE_DATE,
            Lie.FALSE_GOVERNANCE_HEIGHT,
            Lie.OLD_GOVERNANCE_HEIGHT,
            Lie.FALSE_OFFSET);

    /** What the victims are told, and what the rest are. */
    private record Stories(Proposal forVictims, Proposal forOthers) {}

    private final Map<BundleId, Stories> stories = recent(256);
    private final Map<Integer, Long> boots = new HashMap<>();
    private final Map<Integer, Proposal.Entry> lastProposed = new TreeMap<>();

    ProposalLies(Liar liar) {
        super(liar);
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (!(message instanceof Proposal honest) || !host.isLying()) {
            return List.of(message);
        }
        if (host.isVictim(peer) && liar.always(Lie.PROPOSAL_WITHHELD) && liar.told(Lie.PROPOSAL_WITHHELD)) {
            return List.of();
        }
        Stories both = stories.computeIfAbsent(honest.bundle().id(), _ -> storiesFor(honest));
        Proposal proposal = host.hearsRival(peer, Rivals.dateOf(honest)) ? both.forVictims : both.forOthers;
        if (liar.tells(Lie.PROPOSAL_DRAGGED)) {
            host.after(dice.anyScale(MIN_DRAG_MICROS, MAX_DRAG_MICROS), () -> liar.send(peer, proposal));
            return List.of();
        }
        // Now and then a peer hears both stories.
        return both.forVictims.equals(both.forOthers) || !liar.wants(Lie.OLD_MESSAGE_REPLAYED)
                ? List.of(proposal)
                : dice.shuffled(List.of(both.forVictims, both.forOthers));
    }

    private Stories storiesFor(Proposal honest) {
        honest.entries().forEach(entry -> lastProposed.put(entry.batch().partition(), entry));
        if (liar.tells(Lie.TWO_PROPOSALS_FOR_ONE_SLOT)) {
            Proposal other = backed(liar.rivals.of(honest).entries());
            return new Stories(other, honest);
        }
        if (liar.wants(Lie.FORBIDDEN_SLICE)) {
            List<Proposal.Entry> entries =
                    honest.entries().stream().map(this::withForbiddenSlice).toList();
            if (!entries.equals(honest.entries()) && liar.told(Lie.FORBIDDEN_SLICE)) {
                Proposal proposal = backed(entries);
                return new Stories(proposal, proposal);
            }
        }
        for (Lie lie : dice.shuffled(CORRUPTIONS)) {
            int index = dice.nextInt(honest.entries().size());
            Proposal.Entry corrupt = liar.wants(lie) ? corrupt(honest.entries().get(index), lie) : null;
            if (corrupt != null && liar.told(lie)) {
                var entries = new ArrayList<>(honest.entries());
                entries.set(index, corrupt);
                Proposal proposal = backed(entries);
                return new Stories(proposal, proposal);
            }
        }
        return new Stories(honest, honest);
    }

    private Proposal backed(List<Proposal.Entry> entries) {
        var proposal = new Proposal(entries);
        known.add(proposal);
        liar.back(proposal.bundle());
        return proposal;
    }

    private Proposal.@Nullable Entry corrupt(Proposal.Entry entry, Lie lie) {
        Batch real = entry.batch();
        if (real.slices().isEmpty()) {
            return null;
        }
        ChainHead parent = Forger.parentOf(real);
        long time = real.header().timeMillis();
        Batch corrupt = switch (lie) {
            case FORGED_SLICE, FORGED_SLICE_CALLED_INHERITED -> forger.altered(real);
            case GOOD_TAGS_ON_A_BAD_SIGNATURE -> withUnsignedSlice(real);
            case REPLAYED_SLICE -> withOldSlice(real);
            case SKIPPED_SLICE -> withoutAPredecessor(real);
            case FALSE_DATE -> Forger.rebuild(real, parent, time + Forger.YEAR_MILLIS, real.slices());
            case FALSE_GOVERNANCE_HEIGHT ->
                Batch.after(parent, host.seat().groupId(), 0, time, dice.nextBoolean() ? 0 : 1_000, real.slices());
            case OLD_GOVERNANCE_HEIGHT ->
                Batch.after(
                        parent,
                        host.seat().groupId(),
                        host.seat().roster().seatHistory().epochAt(real.header().governanceHeight() - 1),
                        time,
                        Math.max(0, real.header().governanceHeight() - 1),
                        real.slices());
            default -> {
                long offset = parent.nextOffset() + 1;
                var gap = new ChainHead(real.partition(), parent.height(), offset, 0, 0, parent.hash());
                yield Forger.rebuild(real, gap, time, real.slices());
            }
        };
        if (corrupt == null) {
            return null;
        }
        return lie == Lie.FORGED_SLICE_CALLED_INHERITED
                ? new Proposal.Entry(entry.view(), corrupt, List.of())
                : forger.entry(
                        entry.view(),
                        corrupt,
                        known.authenticatorOf(real.slices().getFirst()).orElse(null));
    }

    /** The slice is genuine and its publisher's next, so nothing but its rights can keep it out. */
    private Proposal.Entry withForbiddenSlice(Proposal.Entry entry) {
        Knowledge.Contraband extra = known.contrabandFor(entry).orElse(null);
        if (extra == null) {
            return entry;
        }
        Batch real = entry.batch();
        Batch loaded = Batch.after(
                Forger.parentOf(real),
                real.header().group(),
                real.header().epoch(),
                real.header().timeMillis(),
                extra.governanceHeight(),
                Stream.concat(
                                real.slices().stream(),
                                Stream.of(extra.submission().slice()))
                        .toList());
        return entry.authenticators().isEmpty()
                ? forger.entry(entry.view(), loaded, null)
                : new Proposal.Entry(
                        entry.view(),
                        loaded,
                        Stream.concat(
                                        entry.authenticators().stream(),
                                        Stream.of(extra.submission().authenticator()))
                                .toList());
    }

    /** Aardvark's attack. The victims can never accept the batch, unless a later view inherits it. */
    private Batch withUnsignedSlice(Batch real) {
        var slices = new ArrayList<>(real.slices());
        slices.add(host.rogueApp()
                .unsigned(real.partition(), member -> !host.isVictim(member))
                .slice());
        return Forger.withSlices(real, slices);
    }

    /** Often a publisher's first slice, which is the one that a replica with no memory of it would take. */
    private @Nullable Batch withOldSlice(Batch real) {
        List<Batch> log = known.log(real.partition()).stream()
                .filter(batch -> !batch.slices().isEmpty())
                .toList();
        if (log.isEmpty()) {
            return null;
        }
        Batch old = dice.nextBoolean() ? log.getFirst() : dice.oneOf(log);
        return Forger.withSlices(real, List.of(old.slices().getFirst()));
    }

    private @Nullable Batch withoutAPredecessor(Batch real) {
        List<Slice> slices = real.slices();
        PublisherId first = slices.getFirst().header().publisher();
        List<Slice> rest = slices.subList(1, slices.size());
        return rest.stream().anyMatch(slice -> slice.header().publisher().equals(first))
                ? Forger.withSlices(real, rest)
                : null;
    }

    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        if (message instanceof Proposal proposal
                && liar.wants(Lie.PROPOSAL_OUT_OF_TURN)
                && !host.accomplices().contains(peer)
                && liar.told(Lie.PROPOSAL_OUT_OF_TURN)) {
            // Either in the present view, which is not its own, or in its own next view, which has not begun.
            Proposal.Entry entry = proposal.entries().getFirst();
            long view = dice.nextBoolean() ? liar.nextViewLed(entry.batch().partition(), entry.view()) : entry.view();
            liar.broadcast(backed(List.of(liar.rivals.of(new Proposal.Entry(view, entry.batch(), List.of())))));
        }
        if (message instanceof Heartbeat heartbeat) {
            Long earlierBoot = boots.put(peer, heartbeat.boot());
            if (earlierBoot != null && earlierBoot != heartbeat.boot()) {
                testMemoryOf(peer);
            }
        }
        if (message instanceof Relay relay) {
            List<Submission> allowed = liar.uncensored(relay.submissions());
            return allowed.isEmpty() ? List.of() : List.of(new Relay(allowed, relay.isLate()));
        }
        return List.of(message);
    }

    /** A member that has just restarted is offered a rival of each batch that it may have prepared last. */
    private void testMemoryOf(int peer) {
        if (!lastProposed.isEmpty()
                && liar.always(Lie.SECOND_STORY_AFTER_A_RESTART)
                && liar.told(Lie.SECOND_STORY_AFTER_A_RESTART)) {
            liar.send(
                    peer,
                    backed(lastProposed.values().stream()
                            .map(entry -> forger.entry(
                                    entry.view(), Forger.rival(entry.batch(), Forger.parentOf(entry.batch())), null))
                            .toList()));
        }
    }
}
