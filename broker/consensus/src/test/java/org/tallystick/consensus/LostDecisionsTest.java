package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Seat;

/**
 * Two honest members miss some batches of the governance log. The three others that have them lose their disks, and the two liars leave
 * them out of their reports. A topic's batch that names those lost heights must neither wedge its partition nor take others with it (P8).
 */
class LostDecisionsTest {
    private static final long SECOND = 1_000_000;
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final int PARTITION = 1;
    private static final List<Integer> SURVIVORS = List.of(3, 4);
    private static final List<Integer> LIARS = List.of(5, 6);

    private final MemoryGroup group = new MemoryGroup(7);
    private final MemoryGroup.Host survivor = group.hosts.get(SURVIVORS.getFirst());
    private final List<Integer> damaged = new ArrayList<>();

    @Test
    void publishingResumesThoughTheFloorNamesLostDecisions() throws InvalidProofException {
        publishAroundDecisionsThatAreLost(3);

        assertThatPublishingResumes(List.of(new RecoveryPlan.Loss(LOG, 2, 8)));
    }

    @Test
    void asItDoesIfNoDecisionIsLost() throws InvalidProofException {
        publishAroundDecisionsThatAreLost(0);

        assertThatPublishingResumes(List.of());
    }

    /** Only one honest member still has the first message. It supplies that, and also has a lock on the second. */
    @Test
    void aLockThatNamesLostDecisionsDoesNotCostItsHolderWhatItSupplies() throws InvalidProofException {
        publishAroundDecisionsThatAreLost(3);

        assertThat(baseIfOneMemberHasTheFirstAndALockOnTheSecond().height()).isEqualTo(2);
    }

    @Test
    void norDoesALockThatNamesNone() throws InvalidProofException {
        publishAroundDecisionsThatAreLost(0);

        assertThat(baseIfOneMemberHasTheFirstAndALockOnTheSecond().height()).isEqualTo(2);
    }

    /** No batch of the partition shows that its topic was placed before the lost heights. */
    @Test
    void aFirstMessageThatNamesLostDecisionsIsKeptIfItsTopicIs() throws InvalidProofException {
        group.createPartitions(1);
        hideDecisionsFromTheSurvivors(3);
        group.submit(0, 0, 0, List.of(PARTITION), new byte[1]);
        group.runUntil(() -> survivor.height(PARTITION) == 1);
        var recovered = new RecoveredState(
                1,
                false,
                List.of(),
                batchesOf(LOG),
                List.of(stored(LOG), stored(PARTITION)),
                JournalRecord.RecoveryStatus.NONE,
                JournalRecord.Starts.settledUpTo(1));
        int member = SURVIVORS.getFirst();
        var stopped = new StoppedReplica(new Seat(group.roster, 0, member), recovered, _ -> {}, survivorsHistory());
        var planner = new RecoveryPlanner(group.roster, 0, 1);

        planner.addReport(member, stopped.report(1, group.signingKeyOf(member), group.wallMillis()));
        var supplied = new ArrayList<SuppliedRange>();
        stopped.supply(planner, supplied::add);
        for (SuppliedRange range : supplied) {
            planner.addSupplied(member, range);
        }

        assertThat(planner.plan().bases().of(PARTITION).height()).isEqualTo(1);
        assertThat(planner.plan().unsupplied()).isEmpty();
    }

    /** The member has had to report from an empty folder, and its old one holds the only copy of both partitions. */
    @Test
    void aDamagedPartitionDoesNotKeepTheNextFromBeingSupplied() throws InvalidProofException {
        int intact = PARTITION + 1;
        group.createPartitions(2);
        group.submit(0, 0, 0, List.of(PARTITION, intact), new byte[1]);
        group.runUntil(() -> survivor.height(PARTITION) == 1 && survivor.height(intact) == 1);
        var recovered = new RecoveredState(
                1,
                false,
                List.of(),
                batchesOf(LOG),
                List.of(stored(LOG), stored(PARTITION), stored(intact)),
                JournalRecord.RecoveryStatus.NONE,
                JournalRecord.Starts.settledUpTo(1));
        int member = SURVIVORS.getFirst();
        var stopped = new StoppedReplica(new Seat(group.roster, 0, member), recovered, _ -> {}, survivorsHistory());
        RecoveryPlanner planner = plannerWith(Map.of());
        damaged.add(PARTITION);

        var supplied = new ArrayList<SuppliedRange>();
        stopped.supply(planner, supplied::add);
        for (SuppliedRange range : supplied) {
            planner.addSupplied(member, range);
        }

        assertThat(stopped.damage()).containsOnlyKeys(PARTITION);
        assertThat(planner.plan().bases().of(intact).height()).isEqualTo(1);
    }

    private void hideDecisionsFromTheSurvivors(int topics) {
        group.hosts.forEach(
                host -> host.reaches = (to, message) -> !SURVIVORS.contains(to) || !isOfGovernance(message));
        for (int i = 1; i <= topics; i++) {
            group.submit(0, 0, i, List.of(LOG), new CreateTopic("lost-" + i, 1).encode());
            group.runFor(SECOND);
        }
    }

    private void publishAroundDecisionsThatAreLost(int topics) {
        group.createPartitions(1);
        group.submit(0, 0, 0, List.of(PARTITION), new byte[1]);
        group.runFor(SECOND);
        hideDecisionsFromTheSurvivors(topics);
        group.submit(0, 0, 1, List.of(PARTITION), new byte[1]);
        group.runUntil(() -> group.hosts.stream().allMatch(host -> host.height(PARTITION) == 2));
        assertThat(survivor.height(LOG)).isEqualTo(2);
    }

    private static boolean isOfGovernance(PeerMessage message) {
        Stream<Integer> partitions = switch (message) {
            case Proposal proposal ->
                proposal.entries().stream().map(entry -> entry.batch().partition());
            case HistoryReply reply -> reply.ranges().stream().map(CertifiedRange::partition);
            default -> Stream.empty();
        };
        return partitions.anyMatch(partition -> partition == LOG);
    }

    private List<CertifiedRange> logOf(int partition) {
        return Objects.requireNonNull(survivor.log.get(partition));
    }

    /** It answers only what a report and a supply ask. Each of its ranges is one batch. */
    private History survivorsHistory() {
        InvocationHandler answers = (_, method, arguments) -> switch (method.getName()) {
            case "height" -> survivor.height((int) arguments[0]);
            case "startHeight" -> 0L;
            case "holes" -> Map.of();
            case "salvage" -> Optional.empty();
            case "salvageBatches" -> List.of();
            case "read" -> {
                if (damaged.contains((int) arguments[0])) {
                    throw new DamagedHistoryException("A bit has flipped", null);
                }
                yield Optional.of(logOf((int) arguments[0]).get((int) (long) arguments[1]));
            }
            default -> throw new UnsupportedOperationException(method.getName());
        };
        return (History)
                Proxy.newProxyInstance(History.class.getClassLoader(), new Class<?>[] {History.class}, answers);
    }

    private NodeReport.Claim headOf(int partition) {
        CertifiedRange last = logOf(partition).getLast();
        return new NodeReport.Claim(
                partition, CertifiedHeader.of(last, last.batches().size() - 1), null);
    }

    private RecoveryPlanner plannerWith(Map<Integer, List<NodeReport.Claim>> claims) throws InvalidProofException {
        var planner = new RecoveryPlanner(group.roster, 0, 1);
        for (int member = 0; member < group.hosts.size(); member++) {
            var report = new NodeReport(0, member, 1, 1, claims.getOrDefault(member, List.of()), RecoveryBases.NONE);
            planner.addReport(member, report.signedBy(group.signingKeyOf(member), group.roster.exchange()));
        }
        return planner;
    }

    private RecoveryBases.Base baseIfOneMemberHasTheFirstAndALockOnTheSecond() throws InvalidProofException {
        CertifiedRange first = logOf(PARTITION).getFirst();
        CertifiedRange second = logOf(PARTITION).getLast();
        var claims = new HashMap<Integer, List<NodeReport.Claim>>();
        Stream.concat(SURVIVORS.stream(), LIARS.stream()).forEach(member -> claims.put(member, List.of(headOf(LOG))));
        var lock = new LockChain(second.certificate(), second.batches());
        claims.put(
                SURVIVORS.getFirst(),
                List.of(headOf(LOG), new NodeReport.Claim(PARTITION, CertifiedHeader.of(first, 0), lock)));
        RecoveryPlanner planner = plannerWith(claims);
        planner.addSupplied(SURVIVORS.getFirst(), new SuppliedRange(null, first));
        return planner.plan().bases().of(PARTITION);
    }

    /** The liars report just what the survivors do, and then fall silent. */
    private void assertThatPublishingResumes(List<RecoveryPlan.Loss> losses) throws InvalidProofException {
        var claims = new HashMap<Integer, List<NodeReport.Claim>>();
        Stream.concat(SURVIVORS.stream(), LIARS.stream())
                .forEach(member -> claims.put(member, List.of(headOf(LOG), headOf(PARTITION))));
        RecoveryPlanner.Outcome outcome = plannerWith(claims).plan();
        assertThat(outcome.unsupplied()).isEmpty();
        assertThat(outcome.losses()).isEqualTo(losses);
        enact(outcome.bases());
        MemoryGroup.Host home = group.hosts.getFirst();
        group.runUntil(() -> home.replica.status().voters() == 5 && home.height(LOG) > 2);

        home.submit(group.firstSlices(0, PARTITION, IntStream.of(0), new byte[1]));
        IntStream.range(0, 10).forEach(_ -> group.runFor(30 * SECOND));

        assertThat(home.nextOffset(PARTITION)).as("records after five minutes").isEqualTo(3);
    }

    private void enact(RecoveryBases bases) {
        group.hosts.forEach(host -> host.isUp = false);
        long counter = Statement.Progress.counterAt(0, group.wallMillis() + 1);
        var status = new JournalRecord.RecoveryStatus(1, counter, bases);
        for (int member = 0; member < group.hosts.size(); member++) {
            if (SURVIVORS.contains(member)) {
                List<RecoveredPartition> stored = List.of(stored(LOG), stored(PARTITION));
                group.restartFrom(
                        member,
                        new RecoveredState(
                                counter,
                                false,
                                List.of(),
                                batchesOf(LOG),
                                stored,
                                status,
                                JournalRecord.Starts.settledUpTo(counter)));
                for (int partition : List.of(LOG, PARTITION)) {
                    group.hosts.get(member).log.put(partition, new ArrayList<>(logOf(partition)));
                }
            } else if (!LIARS.contains(member)) {
                group.restartFrom(
                        member,
                        new RecoveredState(
                                counter,
                                false,
                                List.of(),
                                List.of(),
                                List.of(),
                                status,
                                JournalRecord.Starts.settledUpTo(counter)));
            }
        }
    }

    private List<Batch> batchesOf(int partition) {
        return logOf(partition).stream()
                .flatMap(range -> range.batches().stream())
                .toList();
    }

    private RecoveredPartition stored(int partition) {
        List<Batch> batches = batchesOf(partition);
        LogSummary summary = LogSummary.empty(ChainHead.genesis(group.roster.exchange(), partition));
        batches.forEach(summary::add);
        RowKey onlyPublisher = group.publisher(0).rowKey();
        var row = new SequenceEntry(onlyPublisher, 0, batches.getLast().head().nextOffset());
        return new RecoveredPartition(
                partition,
                0,
                0,
                batches.getLast().head(),
                new SequenceTable(List.of(row)),
                List.of(),
                null,
                null,
                logOf(partition).getLast().certificate(),
                summary);
    }
}
