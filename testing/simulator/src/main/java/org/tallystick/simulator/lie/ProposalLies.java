package org.tallystick.simulator.lie;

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
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.world.World;

/** A leader's lies. */
final class ProposalLies implements LieFamily {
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

    private final Liar liar;
    private final Conspiracy gang;
    private final Map<BundleId, Stories> stories = new HashMap<>();
    private final Map<Integer, Long> boots = new HashMap<>();
    private final Map<Integer, Proposal.Entry> lastProposed = new TreeMap<>();
    private final Map<Digest, Batch> rivals = new HashMap<>();

    ProposalLies(Liar liar) {
        this.liar = liar;
        this.gang = liar.gang;
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (!(message instanceof Proposal honest) || !gang.isLying()) {
            return List.of(message);
        }
        if (gang.isVictim(peer) && liar.always(Lie.PROPOSAL_WITHHELD) && liar.told(Lie.PROPOSAL_WITHHELD)) {
            return List.of();
        }
        Stories both = stories.computeIfAbsent(honest.bundle().id(), _ -> storiesFor(honest));
        Proposal proposal = gang.isVictim(peer) ? both.forVictims : both.forOthers;
        if (liar.tells(Lie.PROPOSAL_DRAGGED)) {
            gang.world.after(
                    gang.dice.anyScale(100 * World.MILLISECOND, 3 * World.SECOND), () -> liar.send(peer, proposal));
            return List.of();
        }
        // Now and then a peer hears both stories.
        return both.forVictims.equals(both.forOthers) || !liar.wants(Lie.OLD_MESSAGE_REPLAYED)
                ? List.of(proposal)
                : gang.dice.shuffled(List.of(both.forVictims, both.forOthers));
    }

    private Stories storiesFor(Proposal honest) {
        honest.entries().forEach(entry -> lastProposed.put(entry.batch().partition(), entry));
        if (liar.tells(Lie.TWO_PROPOSALS_FOR_ONE_SLOT)) {
            Proposal other = backed(honest.entries().stream().map(this::rivalOf).toList());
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
        for (Lie lie : gang.dice.shuffled(CORRUPTIONS)) {
            int index = gang.dice.nextInt(honest.entries().size());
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
        gang.messageRecord.add(proposal);
        gang.back(proposal.bundle());
        return proposal;
    }

    /** The second story is a chain of its own, for as long as the first is not certified. */
    private Proposal.Entry rivalOf(Proposal.Entry entry) {
        Batch batch = entry.batch();
        Digest parent = batch.header().parent();
        Batch rivalParent = gang.messageRecord.isCertified(batch.partition(), batch.height() - 1, parent)
                ? null
                : rivals.get(parent);
        Batch rival = Forger.rival(batch, rivalParent == null ? Forger.parentOf(batch) : rivalParent.head());
        rivals.put(batch.hash(), rival);
        return gang.forger.entry(entry.view(), rival, null);
    }

    private Proposal.@Nullable Entry corrupt(Proposal.Entry entry, Lie lie) {
        Batch real = entry.batch();
        if (real.slices().isEmpty()) {
            return null;
        }
        ChainHead parent = Forger.parentOf(real);
        long time = real.header().timeMillis();
        Batch corrupt = switch (lie) {
            case FORGED_SLICE, FORGED_SLICE_CALLED_INHERITED -> gang.forger.altered(real);
            case GOOD_TAGS_ON_A_BAD_SIGNATURE -> withUnsignedSlice(real);
            case REPLAYED_SLICE -> withOldSlice(real);
            case SKIPPED_SLICE -> withoutAPredecessor(real);
            case FALSE_DATE -> Forger.rebuild(real, parent, time + Forger.YEAR_MILLIS, real.slices());
            case FALSE_GOVERNANCE_HEIGHT ->
                Batch.after(parent, gang.founders.group(), 0, time, gang.dice.nextBoolean() ? 0 : 1_000, real.slices());
            case OLD_GOVERNANCE_HEIGHT ->
                Batch.after(
                        parent,
                        gang.founders.group(),
                        gang.keyring
                                .latest()
                                .seatHistory()
                                .epochAt(real.header().governanceHeight() - 1),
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
                : gang.forger.entry(
                        entry.view(),
                        corrupt,
                        gang.messageRecord.admissionOf(real.slices().getFirst()).orElse(null));
    }

    /** The slice is genuine and its publisher's next, so nothing but its rights can keep it out. */
    private Proposal.Entry withForbiddenSlice(Proposal.Entry entry) {
        Batch real = entry.batch();
        List<Batch> log = gang.messageRecord.log(real.partition());
        Topic topic = gang.rights.topicOf(real.partition());
        if (topic == null || real.slices().isEmpty() || real.height() != log.size() + 1) {
            return entry;
        }
        long oldest =
                log.isEmpty() ? topic.createdAtHeight() : log.getLast().header().governanceHeight();
        return gang.messageRecord.sentTo(real.partition()).reversed().stream()
                .filter(slice -> gang.rights.forbidsNow(slice.header()) && isNext(slice.header(), log, real))
                .findFirst()
                .map(slice -> Batch.after(
                        Forger.parentOf(real),
                        gang.founders.group(),
                        real.header().epoch(),
                        real.header().timeMillis(),
                        oldest,
                        Stream.concat(real.slices().stream(), Stream.of(slice)).toList()))
                .map(batch -> gang.forger.entry(entry.view(), batch, null))
                .orElse(entry);
    }

    private static boolean isNext(SliceHeader slice, List<Batch> log, Batch last) {
        return slice.firstSequence()
                == Stream.concat(log.stream(), Stream.of(last))
                        .flatMap(batch -> batch.slices().stream())
                        .filter(logged -> logged.header().publisher().equals(slice.publisher()))
                        .mapToLong(logged -> logged.header().count())
                        .sum();
    }

    /** Aardvark's attack. The victims can never accept the batch, unless a later view inherits it. */
    private Batch withUnsignedSlice(Batch real) {
        var slices = new ArrayList<>(real.slices());
        slices.add(gang.rogueApp()
                .unsigned(real.partition(), member -> !gang.isVictim(member))
                .slice());
        return Forger.withSlices(real, slices);
    }

    /** Often a publisher's first slice, which is the one that a replica with no memory of it would take. */
    private @Nullable Batch withOldSlice(Batch real) {
        List<Batch> log = gang.messageRecord.log(real.partition()).stream()
                .filter(batch -> !batch.slices().isEmpty())
                .toList();
        if (log.isEmpty()) {
            return null;
        }
        Batch old = gang.dice.nextBoolean() ? log.getFirst() : gang.dice.oneOf(log);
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
                && !gang.members().contains(peer)
                && liar.tells(Lie.PROPOSAL_OUT_OF_TURN)) {
            // Either in the present view, which is not its own, or in its own next view, which has not begun.
            Proposal.Entry entry = proposal.entries().getFirst();
            long view = entry.view();
            boolean waitsForItsTurn = gang.dice.nextBoolean();
            while (waitsForItsTurn
                    && LeaderSchedule.leader(entry.batch().partition(), view, gang.founders.size()) != liar.member()) {
                view++;
            }
            liar.broadcast(backed(List.of(rivalOf(new Proposal.Entry(view, entry.batch(), List.of())))));
        }
        if (message instanceof Heartbeat heartbeat) {
            Long earlierBoot = boots.put(peer, heartbeat.boot());
            if (earlierBoot != null && earlierBoot != heartbeat.boot()) {
                testMemoryOf(peer);
            }
        }
        if (message instanceof Relay relay) {
            List<Submission> allowed =
                    relay.submissions().stream().filter(this::allows).toList();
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
                            .map(entry -> gang.forger.entry(
                                    entry.view(), Forger.rival(entry.batch(), Forger.parentOf(entry.batch())), null))
                            .toList()));
        }
    }

    @Override
    public boolean heeds(ToNode request) {
        return !(request instanceof ToNode.Publish publish)
                || publish.submissions().stream().allMatch(this::allows);
    }

    /** A censor keeps the victims' apps out, and serves the rest well so as to look healthy. */
    private boolean allows(Submission submission) {
        return !(liar.always(Lie.CENSORSHIP)
                && gang.isVictim(submission.header().publisher().app().member())
                && liar.told(Lie.CENSORSHIP));
    }
}
