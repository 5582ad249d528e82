package org.tallystick.client.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.RosterProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Gathers a {@link PeriodProof}. Its methods block. */
public final class PeriodProver {
    private static final long RETRY_MILLIS = 200;

    /** A partition's verified answers. */
    public interface Times {
        /** That of the first kept message that is not from before this time, or else the log's end. */
        long offsetAt(TopicPartition partition, long timeMillis);

        /** Empty if the message has expired. */
        Optional<CertifiedHeader> batchOf(TopicPartition partition, long offset);
    }

    private final Auditor auditor;
    private final List<PlacementProof> placements;
    private final TopicLayout topic;
    private final Times times;
    private final AuditReport report;
    private final List<AuditedLog> logs;

    PeriodProver(Auditor auditor, List<PlacementProof> placements, Times times, AuditReport report) {
        this.auditor = auditor;
        this.placements = placements;
        this.times = times;
        this.report = report;
        topic = new TopicLayout.Bare(
                placements.stream().map(PlacementProof::placement).toList());
        logs = AuditedLog.allOf(topic);
    }

    /**
     * @param firstOffsets by the partition's index, where an earlier period has ended. A batch can be certified long after its date, and is
     *     then not missed. For any other partition the time decides
     * @throws ClientException with {@link Failure#GAP} if part of the period has expired
     */
    public PeriodProof prove(long sinceMillis, long untilMillis, Map<Integer, Long> firstOffsets, Duration patience)
            throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        // A batch that comes between the heads and the words spoils a round. It is from after the period, and so
        // settles its partition for the next.
        while (true) {
            var byIndex = new ConcurrentSkipListMap<Integer, PeriodProof.Bounds>();
            Auditor.forEach(logs, log -> {
                int index = topic.indexOf(log.partition());
                byIndex.put(index, boundsOf(index, firstOffsets.get(index), sinceMillis, untilMillis));
            });
            List<PeriodProof.Bounds> bounds = List.copyOf(byIndex.values());
            Digest subject = PeriodProof.subjectOf(sinceMillis, untilMillis, bounds);
            var objections = new TreeSet<String>();
            Roster roster = auditor.roster();
            int quorum = roster.group(GroupTree.ROOT).quorum();
            List<Integer> groups = PeriodProof.groupsFor(topic);
            List<PeriodProof.GroupWord> words = groups.stream()
                    .map(group -> new PeriodProof.GroupWord(
                            roster.charterOf(group),
                            wordsOf(group, subject, objections).stream()
                                    .filter(word -> agrees(word, group, subject, bounds, untilMillis, objections))
                                    .toList()))
                    .toList();
            // Each word beyond the quorum lets the proof outlast one more retired key.
            if (words.stream().allMatch(word -> word.ends().size() >= quorum)) {
                var keys = RosterProof.of(auditor.roster(), GroupTree.ROOT);
                return new PeriodProof(sinceMillis, untilMillis, keys, placements, words, bounds);
            }
            boolean mayComeRight = groups.stream()
                    .allMatch(group ->
                            auditor.membersFor(AuditedLog.governanceIn(group)).size() >= quorum);
            if (!mayComeRight || System.nanoTime() - deadline >= 0) {
                throw new ClientException(
                        Failure.UNAVAILABLE,
                        "No quorum confirmed where " + topic.name() + " ends. " + String.join(" ", objections)
                                + " Check `tally status`, then export again.");
            }
            Thread.sleep(RETRY_MILLIS);
        }
    }

    private List<TopicEnds> wordsOf(int group, Digest subject, Set<String> objections) {
        var words = new ArrayList<TopicEnds>();
        AuditedLog log = AuditedLog.governanceIn(group);
        for (int member : auditor.membersFor(log)) {
            String name = auditor.nameOf(member);
            try {
                ToClient answer = auditor.await(log, member, id -> new ToNode.EndsQuery(id, topic.name(), subject));
                if (answer instanceof ToClient.Ends said && said.ends().member() == member) {
                    words.add(said.ends());
                } else {
                    objections.add(name
                            + (answer instanceof ToClient.Failed failed
                                    ? " says " + failed.problem() + "."
                                    : " runs an earlier release."));
                }
            } catch (MemberCopy.Flaw flaw) {
                objections.add(name + " " + flaw.getMessage() + ".");
            }
        }
        return words;
    }

    private boolean agrees(
            TopicEnds word,
            int group,
            Digest subject,
            List<PeriodProof.Bounds> bounds,
            long untilMillis,
            Set<String> objections) {
        try {
            Verifier verifier = auditor.verifierOf(AuditedLog.governanceIn(group));
            word.verify(verifier, group, subject);
            InvalidProofException.check(word.epoch() == verifier.roster().epoch(), "it lacks the roster's last change");
            PeriodProof.checkAgrees(
                    word,
                    topic,
                    PeriodProof.indexesIn(topic, group),
                    index -> bounds.get(index).after(),
                    untilMillis);
            return true;
        } catch (InvalidProofException e) {
            objections.add("With " + auditor.nameOf(word.member()) + ", " + e.getMessage() + ".");
            return false;
        }
    }

    private PeriodProof.Bounds boundsOf(int index, @Nullable Long firstOffset, long sinceMillis, long untilMillis)
            throws InterruptedException {
        var name = new TopicPartition(topic.name(), index);
        CertifiedHeader head = auditor.provenHead(logs.get(index), report);
        if (head == null) {
            return new PeriodProof.Bounds(null, null, null);
        }
        CertifiedHeader after = head;
        if (head.header().timeMillis() >= untilMillis) {
            long end = times.offsetAt(name, untilMillis);
            after = end >= head.header().firstOffset()
                    ? head
                    : times.batchOf(name, end).orElseThrow(() -> expired(name));
        }
        long first = firstOffset != null ? firstOffset : sinceMillis == 0 ? 0 : times.offsetAt(name, sinceMillis);
        // A batch that is dated before the period may have come after the head.
        first = Math.min(first, head.header().nextOffset());
        if (first == 0) {
            return new PeriodProof.Bounds(null, null, after);
        }
        Optional<CertifiedHeader> before = times.batchOf(name, first - 1);
        if (before.isPresent()) {
            return new PeriodProof.Bounds(before.get(), null, after);
        }
        for (ToClient.LatestCheckpoint latest : auditor.checkpointsOf(logs.get(index), 0, report)) {
            CertifiedCheckpoint trim = Objects.requireNonNull(latest.proof());
            ChainHead start = trim.checkpoint().start().head();
            if (start.nextOffset() == first && start.timeMillis() < sinceMillis) {
                return new PeriodProof.Bounds(trim.batch(), trim.checkpoint(), after);
            }
        }
        throw expired(name);
    }

    private static ClientException expired(TopicPartition name) {
        return new ClientException(Failure.GAP, "Part of the period has expired in " + name + ".");
    }
}
