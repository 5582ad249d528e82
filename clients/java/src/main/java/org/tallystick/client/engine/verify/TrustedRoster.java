package org.tallystick.client.engine.verify;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.evidence.LeafVotes;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;

/** The keys that every proof is checked against. They change only by a proven change of a seat, or when a group is added. */
public final class TrustedRoster {
    private static final int HOSTS_PER_TOPIC = 64;
    private static final int MAX_HOSTS_FOUND = 8192;

    public final MemberSet members;
    public final RetiredKeys retiredKeys = new RetiredKeys(this);

    private final ProofCache proofs;
    private final UnaryOperator<Roster> latest;
    private final Consumer<Roster> onGroupsAdded;
    private final NavigableMap<Integer, Placement> topicsByFirstPartition = new TreeMap<>();
    private final NavigableMap<Integer, Placement> unconfirmedTopics = new TreeMap<>();
    private final ProvenRecoveries recoveries = new ProvenRecoveries();
    private Roster roster;
    private Verifier verifier;

    /**
     * The confirmed hosts that were last asked for, since every proof asks and the topics are cold by then. Each entry is a partition above its
     * group, in the place that the partition's low bits name. No topic has partition 0.
     */
    private long[] hostsFound = new long[HOSTS_PER_TOPIC];

    /** @param latest gives a later roster than its argument, if a connection has brought proof of one */
    public TrustedRoster(
            Roster roster,
            MemberSet members,
            ProofCache proofs,
            UnaryOperator<Roster> latest,
            Consumer<Roster> onGroupsAdded) {
        this.members = members;
        this.proofs = proofs;
        this.latest = latest;
        this.onGroupsAdded = onGroupsAdded;
        this.roster = roster;
        this.verifier = new Verifier(roster, proofs, this::mayHost);
    }

    public Roster roster() {
        return roster;
    }

    /** For a vacant seat it is that of the member which has left. */
    public String memberName(int member) {
        return roster.lastNameOf(member);
    }

    ChainHead genesis(int partition) {
        return ChainHead.genesis(roster.exchange(), partition);
    }

    Verifier verifier() {
        return verifier;
    }

    /** Call it before judging a message, which may rest on a change of seat that its connection has just proved. */
    public void refresh() {
        Roster proven = latest.apply(roster);
        if (proven.epoch() > roster.epoch()) {
            adopt(proven);
        }
    }

    /** Takes the groups that the verified governance log has added. */
    void learnGroups(Roster logged) {
        if (logged.groups().size() > roster.groups().size()) {
            adopt(logged);
            onGroupsAdded.accept(roster);
        }
    }

    private void adopt(Roster other) {
        roster = roster.mergedWith(other);
        members.follow(roster.generation());
        verifier = new Verifier(roster, proofs, this::mayHost);
    }

    /** From now on, the groups that host the topic can certify its batches. It must come from the verified governance log. */
    public void learnHosts(TopicLayout topic) {
        topic.placements().forEach(placement -> topicsByFirstPartition.put(placement.firstPartition(), placement));
        int places = Math.min(MAX_HOSTS_FOUND, HOSTS_PER_TOPIC * Integer.highestOneBit(topicsByFirstPartition.size()));
        if (places > hostsFound.length) {
            hostsFound = new long[places];
        } else {
            Arrays.fill(hostsFound, 0);
        }
    }

    /** The same for a topic of a log that {@link GovernanceLog#isUnconfirmed}. It never hides a confirmed one. */
    public void learnUnconfirmedHosts(TopicLayout topic) {
        topic.placements().forEach(placement -> unconfirmedTopics.put(placement.firstPartition(), placement));
    }

    /**
     * No group passes for a partition whose topic {@link #learnHosts} has not been told of. Otherwise a quorum of any one
     * group could certify messages for it (P10).
     */
    private boolean mayHost(int group, int partition) {
        return hostOf(partition) == group;
    }

    /** Empty if it has not been told of the partition's topic. */
    public String topicOf(int partition) {
        Map.Entry<Integer, Placement> nearest = topicsByFirstPartition.floorEntry(partition);
        return nearest != null && nearest.getValue().covers(partition)
                ? nearest.getValue().topic()
                : "";
    }

    /** -1 if it has not been told of the partition's topic. */
    private int hostOf(int partition) {
        int place = partition & (hostsFound.length - 1);
        if (partition > 0 && hostsFound[place] >>> Integer.SIZE == partition) {
            return (int) hostsFound[place];
        }
        int confirmed = hostAmong(topicsByFirstPartition, partition);
        if (confirmed >= 0) {
            hostsFound[place] = (long) partition << Integer.SIZE | confirmed;
        }
        return confirmed >= 0 ? confirmed : hostAmong(unconfirmedTopics, partition);
    }

    private static int hostAmong(NavigableMap<Integer, Placement> topics, int partition) {
        Map.Entry<Integer, Placement> nearest = topics.floorEntry(partition);
        return nearest != null && nearest.getValue().covers(partition)
                ? nearest.getValue().groupOf(partition)
                : -1;
    }

    /** Follows a later recovery of the group if the authorities have signed it. No number of members' words would do without that (P2, P6). */
    public void learnRecovery(int group, int member, SignedRecovery shown) {
        recoveries.onShown(group, member, shown, roster, members.isHomeOnly() ? 1 : Group.MAX_SIZE);
    }

    /** The latest of the group that the members have proved. There may have been another since. */
    public RecoveryBases recoveryOf(int group) {
        return recoveries.of(group);
    }

    /** The same, of the group that orders this partition. */
    RecoveryBases recoveryFor(int partition) {
        return recoveryOf(partition == Catalog.GOVERNANCE_PARTITION ? GroupTree.ROOT : hostOf(partition));
    }

    /** True if that recovery may have given up the certified batch. A lost batch keeps its certificate. */
    public boolean mayBeLost(QuorumProof certificate) {
        KeptHead kept = keptOf(certificate.leaf().partition());
        return kept != null && kept.givesUp(certificate);
    }

    /** Null if it knows of no recovery there. */
    public @Nullable KeptHead keptOf(int partition) {
        return recoveryFor(partition).keptOf(partition);
    }

    /** Checks that a range is part of its partition's log, wherever it starts. */
    public VerifiedRange verify(CertifiedRange range) throws InvalidProofException {
        verifier.verify(range);
        return new VerifiedRange(range, viewOf(range));
    }

    /**
     * P10: checks the proof of one topic. Returns false if the topic takes a replay of the governance log: if the proof rests on a retired
     * key, is from before a recovery, or names a group that the roster lacks.
     *
     * @param recovery the last of group 0 that the proof's sender names
     */
    public boolean verify(ToClient.Placed shown, String topic, int recovery) throws InvalidProofException {
        if (shown.proofs().isEmpty() || retiredKeys.vouchFor(shown, GroupTree.ROOT)) {
            return false;
        }
        for (PlacementProof proof : shown.proofs()) {
            InvalidProofException.check(proof.placement().topic().equals(topic), "the proof is for another topic");
            proof.verify(verifier);
        }
        CertifiedHeader stating = shown.proofs().get(0).checkpoint().batch();
        boolean isKept = LeaderSchedule.recoveryOf(viewOf(stating))
                        >= Math.max(recovery, recoveryOf(GroupTree.ROOT).number())
                && !mayBeLost(stating.certificate());
        return isKept
                && shown.proofs().stream()
                        .flatMap(proof -> proof.placement().groups().stream())
                        .allMatch(group -> group < roster.groups().size());
    }

    /** Whether a proof that has passed under an earlier roster passes under this one. */
    public boolean stillProves(CertifiedHeader proof) {
        try {
            verifier().verify(proof);
            return true;
        } catch (InvalidProofException tooOld) {
            return false;
        }
    }

    /** See {@link RetiredKeys} for why that matters. */
    boolean usesAKeyRetiredBy(int epoch, CertifiedHeader proof) throws InvalidProofException {
        return usesAKeyRetiredBy(epoch, proof.header(), proof.certificate());
    }

    boolean usesAKeyRetiredBy(int epoch, BatchHeader header, QuorumProof certificate) throws InvalidProofException {
        return header.epoch() < epoch && verifier.verifyQuorum(header.group(), certificate, header.epoch()) < epoch;
    }

    /** The view that is proven to cover a verified range. The range is in the log of that view's recovery. */
    long viewOf(CertifiedRange verified) throws InvalidProofException {
        return viewOf(verifier.withoutNeedlessAnchor(verified));
    }

    long viewOf(CertifiedHeader verified) throws InvalidProofException {
        return viewOf(verifier.withoutNeedlessAnchor(verified));
    }

    /** A certificate that rests on an anchor does not prove its own view. */
    private static long viewOf(QuorumProof certificate) {
        return certificate.anchorLeaf().view();
    }

    /** What two sets of votes for one height prove against their signers, if anything. */
    public Optional<ProvenOffence> evidenceBetween(int group, LeafVotes one, LeafVotes other) {
        return Evidence.between(verifier, group, one, other);
    }
}
