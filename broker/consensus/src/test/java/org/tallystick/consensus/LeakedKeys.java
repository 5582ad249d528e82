package org.tallystick.consensus;

import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryImport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;

/** One partition of a following group, in which two liars come to hold the retired keys of three other members. */
final class LeakedKeys {
    static final int GROUP = 1;
    static final int PARTITION = 2;
    static final int LYING_LEADER = 2;
    static final int HOME = 4;

    /** The two liars, and the three whose founding keys leak. */
    static final List<Integer> THIEVES = List.of(0, 1, 2, 3, 6);

    /** A quorum of whose founding keys only one is ever retired. */
    static final List<Integer> LASTING = List.of(0, 2, 4, 5, 6);

    private static final long PLACED_AT = 2;

    final MemoryExchange exchange = new MemoryExchange(2);

    private final Roster founding = exchange.roster;
    private final List<SigningKey> foundingKeys;
    final int group;
    final int partition;

    LeakedKeys() {
        this(Retention.DEFAULT);
    }

    LeakedKeys(Retention retention) {
        this(retention, GROUP, PARTITION);
    }

    LeakedKeys(Retention retention, int group, int partition) {
        this.group = group;
        this.partition = partition;
        foundingKeys = IntStream.range(0, MEMBERS)
                .mapToObj(member -> exchange.signingKeyOf(group, member))
                .toList();
        var topic = new CreateTopic("topic", 2, retention, false, 2);
        // Only one member's topic can have a limit by size without a least age.
        exchange.govern(retention.bytes() == Retention.UNLIMITED ? topic : topic.ownedBy("member-0"));
    }

    /** Names a batch in an assertion. */
    static String appOf(Batch batch) {
        return batch.slices().isEmpty()
                ? "a checkpoint"
                : batch.slices().getFirst().header().publisher().app().name();
    }

    Node node(int member) {
        return exchange.node(group, member);
    }

    List<CertifiedRange> log() {
        return node(HOME).log(partition);
    }

    Submission message(String app, long sequence) {
        return exchange.slice(group, partition, exchange.app(0, app), 0, sequence, new byte[1]);
    }

    void publish(long sequence) {
        Submission message = message("desk", sequence);
        node(HOME).submit(message);
        exchange.runUntil(() -> node(HOME).timesLogged(message) == 1);
    }

    /** Each change is complete before the next. The log then ends in a checkpoint. */
    void retireThreeKeys() {
        for (int member : List.of(0, 1, 3)) {
            exchange.rotate(group, member);
            exchange.runUntil(() -> log().getLast().last().header().epoch() == exchange.roster.epoch());
            exchange.runFor(SECOND);
        }
    }

    /** Valid batches of the founding epoch, from the first on, that are not in the running log. */
    List<Batch> rivals(int count) {
        var batches = new ArrayList<Batch>();
        ChainHead head = ChainHead.genesis(founding.exchange(), partition);
        while (batches.size() < count) {
            batches.add(rivalAfter(head, batches.size()));
            head = batches.getLast().head();
        }
        return batches;
    }

    Batch rivalAfter(ChainHead head, long sequence) {
        return Batch.after(
                head,
                group,
                0,
                exchange.wallMillis(),
                PLACED_AT,
                List.of(message("rival", sequence).slice()));
    }

    /** Under these members' founding keys. */
    QuorumProof proof(Phase phase, Leaf leaf, List<Integer> signers) {
        var bundle = new Bundle(List.of(leaf));
        List<Statement> vote = List.of(new Statement.Vote(phase, bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = signers.stream()
                .map(member -> Envelope.sign(founding, group, member, foundingKeys.get(member), vote))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        return new QuorumProof(phase, leaf, bundle.pathOf(0), votes);
    }

    /** The log's true first batch, which the thieves certify again in a view of their choice. */
    CertifiedRange firstBatchIn(long view) {
        Batch first = log().getFirst().first();
        return anchored(new CertifiedRange(List.of(first), proof(Phase.ATTEST, Leaf.of(view, first), THIEVES)));
    }

    /** In the checkpoint that ends the log, unless it is that checkpoint. */
    CertifiedRange anchored(CertifiedRange range) {
        CertifiedRange checkpoint = log().getLast();
        long size = checkpoint.last().height() - 1;
        if (range.last().height() > size) {
            return range;
        }
        List<Batch> batches =
                log().stream().flatMap(each -> each.batches().stream()).toList();
        InclusionProof path = InclusionProof.of(
                range.last().height() - 1,
                size,
                (level, i) -> level == 0 ? batches.get((int) i).hash() : null);
        var anchor = new Anchor(path, CertifiedCheckpoint.of(checkpoint, 0));
        return new CertifiedRange(range.batches(), range.certificate().with(anchor));
    }

    /** In a checkpoint that never was, after a history of so many batches, which the thieves certify in the range's own view. */
    CertifiedRange withAMadeUpAnchor(CertifiedRange range, long size) {
        Digest any = range.last().hash();
        InclusionProof path = InclusionProof.of(range.last().height() - 1, size, (_, _) -> any);
        var head = new ChainHead(partition, size, 0, 0, PLACED_AT, any);
        var here = new Snapshot(head, 0, path.rootFrom(range.last().hash()), 0, any);
        Batch batch = Batch.checkpointAfter(head, group, 0, 0, 0, new Checkpoint(here, here, Retention.DEFAULT));
        QuorumProof forged =
                proof(Phase.ATTEST, Leaf.of(range.certificate().leaf().view(), batch), THIEVES);
        var anchor = new Anchor(path, CertifiedCheckpoint.of(new CertifiedRange(List.of(batch), forged), 0));
        return new CertifiedRange(range.batches(), range.certificate().with(anchor));
    }

    void show(int member, CertifiedRange range) {
        node(LYING_LEADER).deliver(member, new HistoryReply(HistoryQuery.Purpose.CATCH_UP, 0, List.of(range)));
        exchange.runFor(SECOND / 100);
    }

    /** Every node starts from a disk on which the recovery was enacted, and which holds nothing else. */
    void restartEmptyAfter(RecoveryBases bases) {
        for (int member = 0; member < MEMBERS; member++) {
            long counter =
                    Statement.Progress.counterAt(exchange.roster.keyNumber(group, member), exchange.wallMillis() + 1);
            exchange.start(
                    group,
                    member,
                    List.of(exchange.enacted(group, counter, bases), new JournalRecord.Counter(counter)));
        }
        exchange.runFor(2 * SECOND);
    }

    /** Returns what that disk holds afterwards. Its member has reported from it, so it is excused. */
    List<JournalRecord> enact(
            int member, List<JournalRecord> disk, RecoveryPlanner.Outcome outcome, List<SuppliedRange> supplied)
            throws InvalidProofException {
        var approvals = IntStream.range(0, MEMBERS)
                .mapToObj(signer -> ApprovedRecovery.Approval.sign(
                        founding.exchange(), exchange.authorityOf(signer), signer, outcome.plan()))
                .toList();
        var journal = new ArrayList<>(disk);
        var replayed = new ReplayedJournal(founding.exchange(), disk);
        // Enacting reads only the head, from a history that is not trimmed.
        var history = (History) Proxy.newProxyInstance(
                History.class.getClassLoader(),
                new Class<?>[] {History.class},
                (_, _, arguments) ->
                        Optional.ofNullable(replayed.logs().get(arguments[0])).map(List::getLast));
        RecoveryImport into = new StoppedReplica(
                        new Seat(exchange.roster, group, member), replayed.state(), journal::addAll, history)
                .enact(new ApprovedRecovery(outcome.plan(), approvals), outcome.bases());
        for (var pass : into.passes()) {
            for (SuppliedRange range : supplied) {
                pass.addSupplied(range);
            }
        }
        into.finish();
        journal.add(new JournalRecord.Counter(
                Statement.Progress.counterAt(exchange.roster.keyNumber(group, member), exchange.wallMillis() + 1)));
        return journal;
    }

    /** With a report from every member, of which those that are not listed claim nothing. */
    RecoveryPlanner planner(int number, RecoveryBases enacted, Map<Integer, NodeReport.Claim> claims)
            throws InvalidProofException {
        var planner = new RecoveryPlanner(exchange.roster, group, number);
        for (int member = 0; member < MEMBERS; member++) {
            NodeReport.Claim claim = claims.get(member);
            var report = new NodeReport(group, member, number, 1, claim == null ? List.of() : List.of(claim), enacted);
            planner.addReport(member, report.signedBy(exchange.signingKeyOf(group, member), founding.exchange()));
        }
        return planner;
    }
}
