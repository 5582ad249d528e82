package org.tallystick.client.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.verify.ProvenRecoveries;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** For one export or one audit. Its methods block, so do not call them on a client's thread. */
public final class Auditor {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int REMEMBERED_SIGNATURES = 1 << 18;
    private static final int LOGS_AT_ONCE = 8;

    private record Node(int group, int member) {}

    private final Supplier<Roster> rosters;
    private final MemberQueries memberQueries;
    private final LongSupplier nanoClock;
    private final long beganAtNanos = System.nanoTime();
    private final @Nullable Integer onlyMember;
    private final SignatureCache signatures = new SignatureCache(REMEMBERED_SIGNATURES);
    private final ProofCache proofs = new ProofCache(signatures);

    // So that one node's trouble is not waited for again in each of thousands of partitions.
    private final Set<Node> late = ConcurrentHashMap.newKeySet();
    private final Map<Node, String> silent = new ConcurrentHashMap<>();

    /** The latest that any member has proved. A lost batch keeps its certificate. */
    private final ProvenRecoveries recoveries = new ProvenRecoveries();

    private final Set<Node> askedToProve = ConcurrentHashMap.newKeySet();

    /** By log and member, the height of a head that the recovery is said to have given up. */
    private final Map<AuditedLog, Map<Integer, Long>> lostHeights = new ConcurrentHashMap<>();

    private volatile Predicate<AuditedLog> isClosed = log -> false;

    public Auditor(Supplier<Roster> rosters, MemberQueries memberQueries) {
        this(rosters, memberQueries, System::nanoTime);
    }

    /** @param nanoClock tells how long a member takes to serve a log */
    public Auditor(Supplier<Roster> rosters, MemberQueries memberQueries, LongSupplier nanoClock) {
        this(rosters, memberQueries, nanoClock, null);
    }

    /** @param onlyMember if not null, no other is asked. No quorum then confirms anything, and the report says so */
    public Auditor(
            Supplier<Roster> rosters,
            MemberQueries memberQueries,
            LongSupplier nanoClock,
            @Nullable Integer onlyMember) {
        this.onlyMember = onlyMember;
        this.nanoClock = nanoClock;
        this.rosters = rosters;
        this.memberQueries = memberQueries;
    }

    /** Checks that every member holds the same logs, as far as any of them could prove when the audit began. */
    public void compare(List<AuditedLog> logs, AuditReport report) throws InterruptedException {
        compare(logs, log -> false, report);
    }

    /** @param isClosed is asked, on any thread, when a member refuses a log. It says whether the governance log has meanwhile closed that to the app */
    public void compare(List<AuditedLog> logs, Predicate<AuditedLog> isClosed, AuditReport report)
            throws InterruptedException {
        this.isClosed = isClosed;
        var ends = new ConcurrentHashMap<AuditedLog, Long>();
        Task findEnd = log -> ends.put(log, provenHeight(log, report));
        // Only a log's certifiers can prove the recovery by which its other copies are judged.
        forEach(logs.stream().filter(log -> log.group() == log.certifier()).toList(), findEnd);
        forEach(logs.stream().filter(log -> log.group() != log.certifier()).toList(), findEnd);
        ends.values().forEach(report::expect);
        var ofGovernance = new ConcurrentSkipListMap<Long, CopyComparison.Sighting>();
        forEach(
                logs,
                log -> new CopyComparison(this, log, ofGovernance, report).run(Objects.requireNonNull(ends.get(log))));
        silent.forEach((node, why) -> report.onProblem(nameOf(node.member()) + " in group " + node.group()
                + " could not be audited to the end: " + why + "."));
    }

    /**
     * Writes the batches that hold these offsets, as far as the log has come and has not expired.
     *
     * @param placement the proof of the log's topic, from {@code TallyClient.placementOf}
     * @param report hears of the members that were passed over
     * @return what the file proves, or null if the log holds none of these offsets and nothing was written
     * @throws ClientException if no member serves it
     */
    public ChainAudit.@Nullable Extent export(
            AuditedLog log,
            PlacementProof placement,
            long fromOffset,
            long endOffset,
            OutputStream out,
            AuditReport report)
            throws IOException, InterruptedException {
        return new Exporter(this, log, placement, fromOffset, endOffset, false, report)
                .writeTo(out, provenHeight(log, report));
    }

    /** The same, with the checkpoints that lie just before. Exports of adjoining offsets then leave out no batch that has not expired. */
    public ChainAudit.@Nullable Extent exportJoiningUp(
            AuditedLog log,
            PlacementProof placement,
            long fromOffset,
            long endOffset,
            OutputStream out,
            AuditReport report)
            throws IOException, InterruptedException {
        return new Exporter(this, log, placement, fromOffset, endOffset, true, report)
                .writeTo(out, provenHeight(log, report));
    }

    /** Gathers the proof of a period. */
    public PeriodProver periodProver(
            List<PlacementProof> placements, long createdAtHeight, PeriodProver.Times times, AuditReport report) {
        return new PeriodProver(this, placements, createdAtHeight, times, report);
    }

    /** Ties old certificates to the present keys. */
    public AnchorFetcher anchors(AuditReport report) {
        return new AnchorFetcher(this, report);
    }

    public interface Task {
        void run(AuditedLog log) throws IOException, InterruptedException;
    }

    /** Runs it for several logs at once. A failure is the cause of a {@link CompletionException}. */
    public static void forEach(List<AuditedLog> logs, Task task) throws InterruptedException {
        ExecutorService threads = Executors.newFixedThreadPool(LOGS_AT_ONCE);
        try {
            List<Callable<AuditedLog>> tasks = logs.stream()
                    .<Callable<AuditedLog>>map(log -> () -> {
                        task.run(log);
                        return log;
                    })
                    .toList();
            for (Future<AuditedLog> done : threads.invokeAll(tasks)) {
                done.get();
            }
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } finally {
            threads.shutdownNow();
        }
    }

    /**
     * The highest that any member proves, and that no recovery has given up. Only a quorum's answers show that nothing acknowledged
     * lies above it, and that there has been no further recovery.
     */
    private long provenHeight(AuditedLog log, AuditReport report) throws InterruptedException {
        return heightOf(provenHead(log, report));
    }

    private static long heightOf(@Nullable CertifiedHeader head) {
        return head == null ? 0 : head.header().height();
    }

    /** Null if the log is empty. */
    @Nullable
    CertifiedHeader provenHead(AuditedLog log, AuditReport report) throws InterruptedException {
        var group = roster().group(log.group());
        var named = new ArrayList<Integer>();
        var heads = new TreeMap<Integer, CertifiedHeader>();

        QueryError refusal = null;
        for (int member : membersFor(log)) {
            try {
                ToClient answer = askForTheHead(log, member);
                if (answer instanceof ToClient.HeadProof head) {
                    if (head.proof() != null) {
                        heads.put(member, verified(log, head.proof()));
                    }
                    int recovery = log.group() == log.certifier() ? head.recovery() : 0;
                    learnRecovery(log, member, recovery);
                    if (!head.possiblyStale()) {
                        named.add(recovery);
                    }
                } else if (answer instanceof ToClient.Failed failed) {
                    refusal = failed.problem();
                }
            } catch (MemberCopy.Flaw flaw) {
                onFlaw(log, member, flaw, report);
            }
        }
        if (refusal != null && isClosed.test(log)) {
            return null;
        }
        int answers = named.size();
        int proven = recoveryOf(log).number();
        CertifiedHeader highest = highestKept(log, heads, report);
        if (answers < group.quorum()) {
            report.onUnconfirmed("In " + log.name() + ", only " + answers + " members say how far it has come (others: "
                    + Objects.toString(refusal, "no answer") + "), so it may go on beyond height " + heightOf(highest)
                    + ".");
        } else if (named.stream().filter(number -> number <= proven).count() < group.quorum()) {
            report.onUnconfirmed(
                    "In " + log.name() + ", the members do not agree on the last recovery, so batches that it"
                            + " gave up may pass for the log. Try again once they have all enacted it.");
        }
        return highest;
    }

    /** A new topic is listed a moment before its nodes have its partitions. All such logs share one wait. */
    private ToClient askForTheHead(AuditedLog log, int member) throws MemberCopy.Flaw, InterruptedException {
        while (true) {
            ToClient answer = await(log, member, id -> new ToNode.HeadProofQuery(id, log.partition()));
            boolean isUnknown =
                    answer instanceof ToClient.Failed failed && failed.problem() == QueryError.UNKNOWN_PARTITION;
            if (!isUnknown || System.nanoTime() - beganAtNanos > PATIENCE.toNanos()) {
                return answer;
            }
            Thread.sleep(MemberCopy.RETRY_MILLIS);
        }
    }

    /** Without the authorities' signatures, the members behind a fork could make up a recovery that leaves nothing to be read. */
    private synchronized void learnRecovery(AuditedLog log, int member, int named) throws MemberCopy.Flaw {
        var node = new Node(log.group(), member);
        if (named > recoveryOf(log).number() && askedToProve.add(node)) {
            SignedRecovery proof = await(log, member, ToNode.RecoveryQuery::new) instanceof ToClient.RecoveryProof shown
                    ? shown.proof()
                    : null;
            if (proof != null) {
                recoveries.onShown(log.group(), member, proof, roster(), onlyMember == null ? Group.MAX_SIZE : 1);
            }
        }
    }

    RecoveryBases recoveryOf(AuditedLog log) {
        return recoveries.of(log.certifier());
    }

    private @Nullable CertifiedHeader highestKept(
            AuditedLog log, Map<Integer, CertifiedHeader> heads, AuditReport report) {
        CertifiedHeader highest = null;
        for (var head : heads.entrySet()) {
            try {
                requireNotLost(log, head.getValue().certificate());
                if (!mayBeLost(log, head.getValue().certificate()) && heightOf(head.getValue()) > heightOf(highest)) {
                    highest = head.getValue();
                }
            } catch (MemberCopy.Flaw flaw) {
                onFlaw(log, head.getKey(), flaw, report);
                lostHeights
                        .computeIfAbsent(log, any -> new ConcurrentHashMap<>())
                        .put(head.getKey(), head.getValue().header().height());
            }
        }
        return highest;
    }

    private CertifiedHeader verified(AuditedLog log, CertifiedHeader proof) throws MemberCopy.Flaw {
        try {
            log.checkHolds(proof.header());
            verifierOf(log).verify(proof);
            return proof;
        } catch (InvalidProofException e) {
            throw new MemberCopy.Flaw("claims a head that it cannot prove: " + e.getMessage(), false);
        }
    }

    /** Each member's latest checkpoint that keys in use have certified and no recovery has lost. Ask for the {@link #provenHead} first. */
    List<ToClient.LatestCheckpoint> checkpointsOf(AuditedLog log, long provenHeight, AuditReport report) {
        return checkpointsOf(log, provenHeight, report, refusal -> {});
    }

    List<ToClient.LatestCheckpoint> checkpointsOf(
            AuditedLog log, long provenHeight, AuditReport report, Consumer<QueryError> onRefusal) {
        var found = new ArrayList<ToClient.LatestCheckpoint>();
        for (int member : membersFor(log)) {
            try {
                ToClient answer =
                        await(log, member, id -> new ToNode.CheckpointQuery(id, log.partition(), provenHeight));
                if (answer instanceof ToClient.Failed failed) {
                    onRefusal.accept(failed.problem());
                } else if (answer instanceof ToClient.LatestCheckpoint latest
                        && latest.proof() != null
                        && !mayBeLost(log, latest.proof().batch().certificate())) {
                    log.checkHolds(latest.proof().batch().header());
                    verifierOf(log).verify(latest.proof());
                    found.add(latest);
                }
            } catch (InvalidProofException e) {
                onFlaw(
                        log,
                        member,
                        new MemberCopy.Flaw("cannot prove its checkpoint: " + e.getMessage(), false),
                        report);
            } catch (MemberCopy.Flaw flaw) {
                onFlaw(log, member, flaw, report);
            }
        }
        return found;
    }

    /** 0 unless that member has shown a lost head. */
    long lostHeightOf(AuditedLog log, int member) {
        return lostHeights.getOrDefault(log, Map.of()).getOrDefault(member, 0L);
    }

    void requireNotLost(AuditedLog log, QuorumProof certificate) throws MemberCopy.Flaw {
        KeptHead kept = recoveryOf(log).keptOf(log.partition());
        if (kept != null && kept.surelyGivesUp(certificate)) {
            throw new MemberCopy.Flaw("shows batches that recovery " + kept.recovery() + " gave up", false);
        }
    }

    /** Also true for some certificates that an honest member may hold. A later one then covers the same batches. */
    boolean mayBeLost(AuditedLog log, QuorumProof certificate) {
        KeptHead kept = recoveryOf(log).keptOf(log.partition());
        return kept != null && kept.givesUp(certificate);
    }

    ToClient await(AuditedLog log, int member, LongFunction<ToNode> question) throws MemberCopy.Flaw {
        try {
            return memberQueries.ask(log.group(), member, question).join();
        } catch (CompletionException e) {
            String why =
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
            silent.putIfAbsent(new Node(log.group(), member), "asked about " + log.name() + ", " + why);
            throw new MemberCopy.Flaw("gave no usable answer: " + why, true);
        }
    }

    boolean isClosed(AuditedLog log) {
        return isClosed.test(log);
    }

    long nanoTime() {
        return nanoClock.getAsLong();
    }

    /** It is asked nothing more, and reported at the end. */
    void onTrickling(AuditedLog log, int member) {
        silent.putIfAbsent(
                new Node(log.group(), member), "it serves " + log.name() + " in far smaller parts than the others do");
    }

    void onFlaw(AuditedLog log, int member, MemberCopy.Flaw flaw, AuditReport report) {
        var node = new Node(log.group(), member);
        if (flaw.isAbsence) {
            late.add(node);
        }
        if (!silent.containsKey(node)) {
            report.onProblem("In " + log.name() + ", " + nameOf(member) + " " + flaw.getMessage() + ".");
        }
    }

    Duration patienceWith(AuditedLog log, int member) {
        return late.contains(new Node(log.group(), member)) ? Duration.ZERO : PATIENCE;
    }

    List<Integer> membersFor(AuditedLog log) {
        return roster().seats()
                .filter(member -> onlyMember == null || member == onlyMember)
                .filter(member -> !silent.containsKey(new Node(log.group(), member)))
                .boxed()
                .toList();
    }

    ChainAudit chainOf(AuditedLog log, @Nullable ChainHead after) {
        return new ChainAudit(() -> verifierOf(log), signatures, after);
    }

    Verifier verifierOf(AuditedLog log) {
        return log.verifier(roster(), proofs);
    }

    Roster roster() {
        return rosters.get();
    }

    String nameOf(int member) {
        return roster().memberName(member);
    }
}
