package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.wire.Refusal;

/**
 * A recovery has lost a topic's creation, and the proof of its placement is as valid as ever. If another topic got the same
 * partition IDs, a receipt for them could name either. Member 0 leads the governance log.
 */
class LostTopicTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final long SECOND = 1_000_000;

    private final MemoryGroup group = new MemoryGroup(7);

    /** The second recovery also loses all trace of the first. */
    @ParameterizedTest
    @ValueSource(ints = {2, LeaderSchedule.MAX_RECOVERY})
    void noLostPlacementCoversALaterTopicsPartitions(int secondNumber) throws InvalidProofException {
        PlacementProof first = create("sandbox");
        loseEverything(1);
        PlacementProof second = create("staging");
        loseEverything(secondNumber);
        PlacementProof third = create("production");

        assertThat(List.of(first, second, third))
                .flatMap(proof -> idsOf(proof).boxed().toList())
                .doesNotHaveDuplicates();
        int partition = third.placement().firstPartition();
        group.submit(0, 0, 0, List.of(partition), new byte[1]);
        group.runUntil(() -> witness().height(partition) == 1);
        Provenance.of(group.roster, third, partition)
                .verify(group.roster, logOf(partition).getFirst().first().header());
    }

    @Test
    void aLeaderCannotCreateATopicBeforeTheLogStatesTheRecovery() throws InvalidProofException {
        PlacementProof lost = create("sandbox");
        var liesTold = new AtomicInteger();
        loseEverything(1);
        MemoryGroup.Host leader = group.hosts.getFirst();
        leader.sends = message -> {
            if (!(message instanceof Proposal proposal)) {
                return true;
            }
            if (liesTold.getAndIncrement() == 0) {
                Proposal instead =
                        creationAtHeightOne(proposal.entries().getFirst().view());
                leader.peers().forEach(to -> leader.deliver(to, instead));
            }
            return false;
        };
        group.runFor(30 * SECOND);

        PlacementProof next = create("production");

        assertThat(liesTold).hasPositiveValue();
        assertThat(catalog().topic("early")).isEmpty();
        assertThat(idsOf(next)).doesNotContainAnyElementsOf(idsOf(lost).boxed().toList());
    }

    @Test
    void theLogStatesTheRecoveryUnaskedAndAtOnce() {
        loseEverything(1);

        assertThat(group.runUntil(() -> witness().height(LOG) > 0)).isLessThan(2 * SECOND);
        group.runFor(30 * SECOND);

        assertThat(witness().height(LOG)).isEqualTo(1);
        assertThat(witness().replica.status().leaderChanges()).isZero();
    }

    /** Other checkpoints give way to records for 3 s under a new leader. Here records wait, and would bring that leader down. */
    @Test
    void aNewLeaderStatesTheRecoveryWithoutGivingWayToRecords() {
        loseEverything(1);
        group.hosts.getFirst().sends = message -> !(message instanceof Proposal);
        group.runFor(SECOND);
        IntStream.range(1, 7)
                .forEach(home -> group.submit(home, 0, 0, List.of(LOG), new CreateTopic("waiting", 1).encode()));
        group.runUntil(() -> witness().replica.status().leaderChanges() > 0);

        assertThat(group.runUntil(() -> witness().height(LOG) > 1)).isLessThan(SECOND);
    }

    /** Its followers would refuse them. */
    @Test
    void aLeaderWhoseClockIsTooEarlyForTheCheckpointProposesNoRecords() {
        var ahead = new MemoryGroup(7);
        ahead.runFor(10 * SECOND);
        ahead.createPartitions(1);
        recover(1, Objects.requireNonNull(ahead.hosts.getFirst().log.get(LOG)));
        var proposed = new ArrayList<Batch>();
        group.hosts.forEach(host -> host.sends = message -> {
            if (message instanceof Proposal proposal) {
                proposal.entries().forEach(entry -> proposed.add(entry.batch()));
            }
            return true;
        });
        group.runFor(SECOND);

        group.submit(0, 0, 0, List.of(LOG), new CreateTopic("waiting", 1).encode());
        group.runUntil(() -> witness().height(LOG) > 3);

        assertThat(proposed)
                .filteredOn(batch -> batch.height() == 3)
                .isNotEmpty()
                .allMatch(batch -> batch.checkpoint() != null);
    }

    /**
     * A quorum prepared the creation of one topic, and a later view certified that of another in its place. The recovery loses the
     * later one. A liar then shows the earlier lock, and a view inherits it without asking whether the log has stated the recovery.
     */
    @Test
    void aSavedUpLockCannotGiveALostTopicsPartitionsToAnother() throws InvalidProofException {
        LockChain lock = abandonedCreation();
        PlacementProof lost = create("sandbox");
        loseEverything(1);
        group.hosts.getFirst().sends = message -> !(message instanceof Proposal);
        group.runFor(SECOND);

        group.hosts.getFirst().broadcast(lock);
        group.runFor(30 * SECOND);

        assertThat(witness().height(LOG)).isPositive();
        assertThat(catalog().placements().prove(lost.placement().firstPartition()))
                .map(PlacementProof::placement)
                .as("a second proven placement of the partition that %s has", lost.placement())
                .isEmpty();
    }

    /**
     * As above, but the liar puts the lock in its report. The planner must keep it, because the reports would be the same had
     * it been committed. Both topics then have a message, and each receipt is tried with the other topic's proof.
     */
    @Test
    void aReportedLockCannotMakeAReceiptNameAnotherTopic() throws InvalidProofException {
        LockChain lock = abandonedCreation();
        Receipt lost = publishTo(create("sandbox"));

        RecoveryBases bases = planWithOnly(lock);
        assertThat(bases.of(LOG).batchHash()).isEqualTo(lock.proof().leaf().batchHash());
        recover(bases, List.of(), lock);
        group.runFor(30 * SECOND);
        Receipt kept = publishTo(proofOf("early"));

        assertThat(Receipt.verified(lost.encode(), group.roster).topic()).isEqualTo("sandbox");
        assertThat(Receipt.verified(kept.encode(), group.roster).topic()).isEqualTo("early");
        for (Receipt passedOff : List.of(underTheTopicOf(lost, kept), underTheTopicOf(kept, lost))) {
            assertThatThrownBy(() -> Receipt.verified(passedOff.encode(), group.roster))
                    .hasMessage("the partition is not in the topic");
        }
    }

    /** NEW-CLIENT-42. Another slice takes the locked one's number, which proves a conflict to its publisher. One number never holds both. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReportedLockUndoesADenialOnlyIfNoReportHasTheRival(boolean isRivalReported) throws InvalidProofException {
        LockChain lock = abandonedCreation();
        witness().submit(creationOf("rival"));
        group.runFor(30 * SECOND);
        assertThat(catalog().topic("rival")).isPresent();
        List<CertifiedRange> kept = isRivalReported ? List.copyOf(logOf(LOG)) : List.of();

        recover(planWith(lock, kept), kept, isRivalReported ? null : lock);
        group.hosts.getFirst().broadcast(lock);
        group.runFor(30 * SECOND);
        List.of("early", "rival").forEach(name -> witness().submit(creationOf(name)));
        group.runFor(30 * SECOND);

        assertThat(logOf(LOG).stream()
                        .flatMap(range -> range.batches().stream())
                        .flatMap(batch -> batch.slices().stream()))
                .map(Slice::header)
                .containsExactly(creationOf(isRivalReported ? "rival" : "early")
                        .getFirst()
                        .header());
    }

    /** Without a lock, such a slice has to be proposed anew. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aLeaderCannotLogASliceThatWasSignedBeforeTheLastRecovery(int signedFor) throws InvalidProofException {
        loseEverything(2);
        group.runFor(5 * SECOND);
        group.signsForRecovery = signedFor;
        Submission kept = group.firstSlices(0, LOG, IntStream.of(1), new CreateTopic("kept", 2).encode())
                .getFirst();
        Batch batch =
                Batch.after(logOf(LOG).getLast().last().head(), 0, 0, group.wallMillis(), 1, List.of(kept.slice()));
        long view = logOf(LOG).getLast().certificate().leaf().view();
        var proposal = new Proposal(List.of(new Proposal.Entry(view, batch, List.of(kept.authenticator()))));
        MemoryGroup.Host leader = group.hosts.getFirst();

        leader.peers().forEach(to -> leader.deliver(to, proposal));
        group.runFor(30 * SECOND);

        assertThat(catalog().topic("kept").isPresent()).isEqualTo(signedFor == 2);
    }

    @Test
    void aHomeRefusesSuchASliceSoThatNoLeaderIsTimedForIt() {
        loseEverything(1);
        group.runFor(5 * SECOND);
        group.signsForRecovery = 0;
        var views = witness().replica.views();

        group.submit(1, 0, 0, List.of(LOG), new CreateTopic("kept", 2).encode());
        group.runFor(30 * SECOND);

        assertThat(group.hosts.get(1).refusals).containsExactly(Refusal.BUSY);
        assertThat(witness().replica.views()).isEqualTo(views);
    }

    /** The liar shows the lost topic's slice to every member, from before the kept lock is certified until long after. */
    @Test
    void aKeptLockHostsNothingUnderALostTopicsPartitionId() throws InvalidProofException {
        LockChain lock = abandonedCreation();
        int lost = create("sandbox").placement().firstPartition();

        recover(planWithOnly(lock), List.of(), lock);
        for (int turn = 0; turn < 300; turn++) {
            group.submit(turn % 7, 0, 0, List.of(lost), new byte[1]);
            group.runFor(SECOND / 10);
        }

        assertThat(catalog().topic("early")).isPresent();
        assertThat(group.hosts).noneMatch(host -> host.replica.views().containsKey(lost));
    }

    /** The checkpoint may have been certified, and receipts may rest on it. */
    @Test
    void aTopicKeepsItsPartitionsIfTheKeptLockIsTheCheckpointThatPlacesIt() throws InvalidProofException {
        PlacementProof before = create("kept");
        List<CertifiedRange> log = List.copyOf(logOf(LOG));
        var lock = new LockChain(log.getLast().certificate(), log.getLast().batches());

        var bases =
                new RecoveryBases(1, List.of(RecoveryBases.Base.of(lock.proof().leaf())));
        recover(bases, log.subList(0, 1), lock);
        group.runFor(30 * SECOND);

        assertThat(catalog().recovery()).isEqualTo(1);
        assertThat(publishTo(proofOf("kept")).provenance().placement()).isEqualTo(before.placement());
    }

    /** No report has the batch, which names more of the governance log than is kept, but a liar still has its PREPAREs. */
    @Test
    void aLockThatRestsOnLostDecisionsCannotWedgeAPartition() throws InvalidProofException {
        int partition = create("kept").placement().firstPartition();
        List<CertifiedRange> kept = List.copyOf(logOf(LOG));
        group.govern(new CreateTopic("lost", 1));
        group.runFor(SECOND);
        List<PeerMessage> overheard = overhear(true);
        group.submit(0, 0, 0, List.of(partition), new byte[1]);
        group.runUntil(() -> witness().height(partition) == 1);
        LockChain lock = firstLockIn(overheard);
        recover(1, kept);
        group.runFor(5 * SECOND);

        group.hosts.getFirst().broadcast(lock);
        group.runFor(10 * SECOND);
        long before = witness().height(partition);
        witness().submit(group.firstSlices(6, partition, IntStream.of(0), new byte[1]));
        group.runFor(50 * SECOND);

        assertThat(witness().height(partition)).isGreaterThan(before);
    }

    /** Every member's disk still holds the lock. A lying leader starts its view from it, and an honest one must do without it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersLetGoOfALockThatTheRecoveryGaveUp(boolean leaderLies) throws InvalidProofException {
        // With so many partitions, the replicas have not yet come round to releasing the lock's batch when the view
        // starts.
        group.createPartitions(6000);
        List<CertifiedRange> kept = List.copyOf(logOf(LOG));
        List<PeerMessage> overheard = overhear(true);
        group.hosts.getFirst().sends = message -> !(message instanceof Proposal) || overheard.add(message);
        group.govern(new CreateTopic("lost", 1));
        LockChain lock = firstLockIn(overheard);
        group.needsNewViews = true;
        recover(1, kept, lock);
        MemoryGroup.Host leader = group.hosts.getFirst();
        var liesTold = new AtomicInteger();
        leader.sends = message -> {
            if (leaderLies && message instanceof NewViews starts && liesTold.getAndIncrement() == 0) {
                NewView start = starts.views().getFirst();
                var lie = new NewView(start.view(), lock.proof().leaf(), lock.proof(), start.viewChanges());
                var inherited = new Proposal.Entry(start.view(), lock.batches().getFirst(), List.of());
                leader.peers().forEach(to -> leader.deliver(to, new NewViews(List.of(lie))));
                leader.peers().forEach(to -> leader.deliver(to, new Proposal(List.of(inherited))));
            }
            return !leaderLies || !(message instanceof NewViews || message instanceof Proposal);
        };
        group.runFor(SECOND / 2);
        group.submit(1, 0, 1, List.of(LOG), new CreateTopic("next", 1).encode());
        group.runFor(30 * SECOND);

        assertThat(liesTold.get() > 0).isEqualTo(leaderLies);
        assertThat(catalog().topic("lost")).isEmpty();
        assertThat(catalog().topic("next")).isPresent();
    }

    /** A quorum prepares the creation of the topic "early". Only member 0 hears the votes, and it proposes nothing more. */
    private LockChain abandonedCreation() {
        group.runFor(SECOND);
        MemoryGroup.Host liar = group.hosts.getFirst();
        List<PeerMessage> overheard = overhear(false);
        Proposal early = creationAtHeightOne(0);
        overheard.add(early);
        liar.broadcast(early);
        group.runFor(SECOND / 10);
        LockChain lock = firstLockIn(overheard);
        overhear(true);
        liar.sends = message -> !(message instanceof Proposal);
        return lock;
    }

    /** Member 0 reports that lock, and the others report from empty disks. */
    private RecoveryBases planWithOnly(LockChain lock) throws InvalidProofException {
        return planWith(lock, List.of());
    }

    /** All such slices have the same publisher ID and number. */
    private List<Submission> creationOf(String topic) {
        return group.firstSlices(0, LOG, IntStream.of(1), new CreateTopic(topic, 2).encode());
    }

    /** Member 1 also reports and supplies that much of the governance log. */
    private RecoveryBases planWith(LockChain lock, List<CertifiedRange> kept) throws InvalidProofException {
        var planner = new RecoveryPlanner(group.roster, 0, 1);
        for (int member = 0; member < group.hosts.size(); member++) {
            List<NodeReport.Claim> claims = member == 0 ? List.of(new NodeReport.Claim(LOG, null, lock)) : List.of();
            if (member == 1 && !kept.isEmpty()) {
                CertifiedRange last = kept.getLast();
                claims = List.of(new NodeReport.Claim(
                        LOG, CertifiedHeader.of(last, last.batches().size() - 1), null));
            }
            var report = new NodeReport(0, member, 1, 1, claims, RecoveryBases.NONE);
            planner.addReport(member, report.signedBy(group.signingKeyOf(member), group.roster.exchange()));
        }
        for (CertifiedRange range : kept) {
            planner.addSupplied(1, new SuppliedRange(null, range));
        }
        return planner.plan().bases();
    }

    private Receipt publishTo(PlacementProof topic) {
        int partition = topic.placement().firstPartition();
        byte[] record = topic.placement().topic().getBytes(StandardCharsets.UTF_8);
        group.submit(1, 0, 0, List.of(partition), record);
        group.runUntil(() -> witness().height(partition) == 1);
        return new Receipt(
                Provenance.of(group.roster, topic, partition),
                record,
                MerkleTree.lonePath(),
                SliceProof.of(logOf(partition).getFirst(), 0, 0));
    }

    private static Receipt underTheTopicOf(Receipt other, Receipt real) {
        return new Receipt(other.provenance(), real.record(), real.path(), real.proof());
    }

    /** All that is sent to member 0 from now on. If the others do not hear each other's votes, only it can make a lock of them. */
    private List<PeerMessage> overhear(boolean doOthersHearVotes) {
        var overheard = new ArrayList<PeerMessage>();
        group.hosts.forEach(host -> host.reaches = (to, message) -> {
            if (to == 0) {
                overheard.add(message);
            }
            return doOthersHearVotes || !(message instanceof Envelope);
        });
        return overheard;
    }

    private static LockChain firstLockIn(List<PeerMessage> overheard) {
        var proposal = (Proposal) overheard.stream()
                .filter(Proposal.class::isInstance)
                .findFirst()
                .orElseThrow();
        var prepare = new Statement.Vote(Phase.PREPARE, proposal.bundle().id(), LeafSet.ALL);
        List<SignedVote> votes = overheard.stream()
                .flatMap(message -> message instanceof Envelope envelope ? Stream.of(envelope) : Stream.empty())
                .filter(envelope -> envelope.statements().contains(prepare))
                .map(envelope -> new SignedVote(
                        LeafSet.ALL, envelope.proofOf(envelope.statements().indexOf(prepare))))
                .sorted(Comparator.comparingInt(SignedVote::signer))
                .limit(5)
                .toList();
        var proof = new QuorumProof(
                Phase.PREPARE, proposal.bundle().leaf(0), proposal.bundle().pathOf(0), votes);
        return new LockChain(proof, List.of(proposal.entries().getFirst().batch()));
    }

    private Proposal creationAtHeightOne(long view) {
        Submission early = group.firstSlices(0, LOG, IntStream.of(1), new CreateTopic("early", 2).encode())
                .getFirst();
        Batch batch = Batch.after(
                ChainHead.genesis(group.roster.exchange(), LOG), 0, 0, group.wallMillis(), 0, List.of(early.slice()));
        return new Proposal(List.of(new Proposal.Entry(view, batch, List.of(early.authenticator()))));
    }

    private void loseEverything(int number) {
        recover(number, List.of());
    }

    private void recover(int number, List<CertifiedRange> kept) {
        recover(number, kept, null);
    }

    /** The plan keeps that much of the governance log, and gives up the lock. */
    private void recover(int number, List<CertifiedRange> kept, @Nullable LockChain lock) {
        List<RecoveryBases.Base> bases = kept.reversed().stream()
                .limit(1)
                .map(range -> RecoveryBases.Base.of(range.certificate().leaf()))
                .toList();
        recover(new RecoveryBases(number, bases), kept, lock);
    }

    /** Restarts every member with that much of the governance log, that lock above it, and nothing else. */
    private void recover(RecoveryBases bases, List<CertifiedRange> kept, @Nullable LockChain lock) {
        group.runFor(SECOND);
        group.hosts.forEach(host -> host.isUp = false);
        List<Batch> batches =
                kept.stream().flatMap(range -> range.batches().stream()).toList();
        long counter = Statement.Progress.counterAt(0, group.wallMillis() + 1);
        var status = new JournalRecord.RecoveryStatus(bases.number(), counter, bases);
        for (int member = 0; member < group.hosts.size(); member++) {
            List<RecoveredPartition> stored =
                    kept.isEmpty() && lock == null ? List.of() : List.of(stored(kept, batches, lock));
            group.restartFrom(
                    member,
                    new RecoveredState(
                            counter,
                            false,
                            List.of(),
                            batches,
                            stored,
                            status,
                            JournalRecord.Starts.settledUpTo(counter)));
            if (!kept.isEmpty()) {
                group.hosts.get(member).log.put(LOG, new ArrayList<>(kept));
            }
        }
    }

    private RecoveredPartition stored(List<CertifiedRange> kept, List<Batch> batches, @Nullable LockChain lock) {
        LogSummary summary = LogSummary.empty(ChainHead.genesis(group.roster.exchange(), LOG));
        batches.forEach(summary::add);
        var rows = new HashMap<PublisherId, SequenceEntry>();
        batches.stream()
                .flatMap(batch -> batch.slices().stream())
                .map(Slice::header)
                .forEach(slice -> rows.put(
                        slice.publisher(),
                        new SequenceEntry(slice.publisher(), slice.session(), slice.nextSequence())));
        return new RecoveredPartition(
                LOG,
                0,
                0,
                kept.isEmpty() ? null : batches.getLast().head(),
                new SequenceTable(List.copyOf(rows.values())),
                lock == null ? List.of() : lock.batches(),
                null,
                null,
                lock == null ? kept.getLast().certificate() : lock.proof(),
                summary);
    }

    private PlacementProof create(String name) throws InvalidProofException {
        group.runFor(SECOND);
        group.submit(1, 0, 0, List.of(LOG), new CreateTopic(name, 2).encode());
        group.runFor(10 * SECOND);
        return proofOf(name);
    }

    private PlacementProof proofOf(String name) throws InvalidProofException {
        Catalog catalog = catalog();
        return catalog.placements()
                .prove(catalog.topic(name).orElseThrow().firstPartition())
                .orElseThrow();
    }

    private Catalog catalog() throws InvalidProofException {
        var catalog = new Catalog(group.roster);
        for (CertifiedRange range : logOf(LOG)) {
            range.batches().forEach(catalog::apply);
            catalog.placements().learn(range);
        }
        return catalog;
    }

    private MemoryGroup.Host witness() {
        return group.hosts.getLast();
    }

    private List<CertifiedRange> logOf(int partition) {
        return Objects.requireNonNull(witness().log.get(partition));
    }

    private static IntStream idsOf(PlacementProof proof) {
        int first = proof.placement().firstPartition();
        return IntStream.range(first, first + proof.placement().partitionCount());
    }
}
