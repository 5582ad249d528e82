package org.tallystick.client.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /** @param lastHash null if the period has no message in the partition */
    private record Enclosed(
            PeriodProof.Bounds bounds, @Nullable Digest lastHash) {}

    private final Auditor auditor;
    private final long createdAtHeight;
    private final List<PlacementProof> placements;
    private final TopicLayout topic;
    private final Times times;
    private final AuditReport report;
    private final List<AuditedLog> logs;

    PeriodProver(
            Auditor auditor, List<PlacementProof> placements, long createdAtHeight, Times times, AuditReport report) {
        this.createdAtHeight = createdAtHeight;
        this.auditor = auditor;
        this.placements = placements;
        this.times = times;
        this.report = report;
        topic = new TopicLayout.Bare(
                placements.stream().map(PlacementProof::placement).toList());
        logs = AuditedLog.allOf(topic);
    }

    /** @throws ClientException with {@link Failure#GAP} if part of the period has expired */
    public PeriodProof prove(PeriodRequest request, Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        long untilMillis = request.untilMillis();
        PeriodProof draft = request.draft();
        List<Enclosed> drafted = draft == null
                ? List.of()
                : draft.stretches().stream()
                        .map(of -> new Enclosed(draft.bounds().get(of.index()), of.lastHash()))
                        .toList();
        // A batch that comes between the heads and the words spoils a round. It is from after the period, and so
        // settles its partition for the next.
        while (true) {
            var byIndex = new ConcurrentSkipListMap<Integer, Enclosed>();
            Auditor.forEach(logs, log -> {
                int index = topic.indexOf(log.partition());
                byIndex.put(index, enclose(index, request, index < drafted.size() ? drafted.get(index) : null));
            });
            List<PeriodProof.Bounds> bounds =
                    byIndex.values().stream().map(Enclosed::bounds).toList();
            long sinceMillis = bounds.stream()
                    .map(PeriodProof.Bounds::start)
                    .filter(Objects::nonNull)
                    .mapToLong(start -> start.timeMillis() + 1)
                    .reduce(request.sinceMillis(), Math::max);
            if (sinceMillis >= untilMillis) {
                throw new ClientException(
                        Failure.GAP,
                        "The log of " + topic.name()
                                + " was trimmed after the period's end. Export until a later time.");
            }
            var terms = new PeriodProof.Terms(
                    request.isOfACopy(),
                    topic.groups().stream().anyMatch(group -> isCutIn(group, bounds, untilMillis)),
                    byIndex.values().stream()
                            .map(Enclosed::lastHash)
                            .filter(Objects::nonNull)
                            .toList());
            Digest subject = PeriodProof.subjectOf(sinceMillis, untilMillis, bounds, terms);
            var objections = new TreeSet<String>();
            Roster roster = auditor.roster();
            int quorum = roster.group(GroupTree.ROOT).quorum();
            List<Integer> groups = PeriodProof.groupsFor(topic);
            List<PeriodProof.GroupWord> words = groups.stream()
                    .map(group -> new PeriodProof.GroupWord(
                            roster.charterOf(group),
                            wordsOf(group, subject, objections).stream()
                                    .filter(word -> agrees(word, group, subject, bounds, request, objections))
                                    .toList()))
                    .toList();
            // Each word beyond the quorum lets the proof outlast one more retired key.
            if (words.stream().allMatch(word -> word.ends().size() >= quorum)) {
                var keys = RosterProof.of(auditor.roster(), GroupTree.ROOT);
                return new PeriodProof(sinceMillis, untilMillis, keys, placements, words, bounds, terms);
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
            PeriodRequest request,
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
                    request.untilMillis());
            InvalidProofException.check(word.dateMillis() >= request.wordsFromMillis(), "its clock is behind");
            return true;
        } catch (InvalidProofException e) {
            objections.add("With " + auditor.nameOf(word.member()) + ", " + e.getMessage() + ".");
            return false;
        }
    }

    private boolean isCutIn(int group, List<PeriodProof.Bounds> bounds, long untilMillis) {
        List<Integer> hosted = PeriodProof.indexesIn(topic, group);
        return RecoveryCut.mayHaveCut(
                auditor.recoveryOf(logs.get(hosted.get(0))),
                hosted.stream().collect(Collectors.toMap(topic::partitionId, bounds::get)),
                group == GroupTree.ROOT ? createdAtHeight : 0,
                untilMillis);
    }

    private Enclosed enclose(int index, PeriodRequest request, @Nullable Enclosed drafted) throws InterruptedException {
        var name = new TopicPartition(topic.name(), index);
        long untilMillis = request.untilMillis();
        CertifiedHeader head = auditor.provenHead(logs.get(index), report);
        if (head == null) {
            return new Enclosed(new PeriodProof.Bounds(null, null, null), null);
        }
        if (drafted != null && mayBeLost(index, drafted.bounds)) {
            return enclose(index, request, null);
        }
        CertifiedHeader after =
                drafted != null && PeriodProof.Bounds.reaches(drafted.bounds.after(), Long.MAX_VALUE, untilMillis)
                        ? drafted.bounds.after()
                        : endOf(name, head, untilMillis);
        PeriodProof.Bounds bounds = drafted != null
                ? new PeriodProof.Bounds(drafted.bounds.before(), drafted.bounds.trim(), after)
                : withItsStart(index, request, head, after);
        long next = bounds.nextOffset(untilMillis);
        if (next <= bounds.firstOffset()) {
            return new Enclosed(bounds, null);
        }
        Digest known = drafted != null && drafted.bounds.nextOffset(untilMillis) == next
                ? drafted.lastHash
                : bounds.lastHash(untilMillis);
        return new Enclosed(
                bounds,
                known != null ? known : keptBatchOf(name, next - 1).header().hash());
    }

    private boolean mayBeLost(int index, PeriodProof.Bounds bounds) {
        return Stream.of(bounds.before(), bounds.after())
                .anyMatch(proof -> proof != null && auditor.mayBeLost(logs.get(index), proof.certificate()));
    }

    private CertifiedHeader endOf(TopicPartition name, CertifiedHeader head, long untilMillis) {
        if (head.header().timeMillis() < untilMillis) {
            return head;
        }
        long end = times.offsetAt(name, untilMillis);
        return end >= head.header().firstOffset() ? head : keptBatchOf(name, end);
    }

    private CertifiedHeader keptBatchOf(TopicPartition name, long offset) {
        return times.batchOf(name, offset).orElseThrow(() -> expired(name));
    }

    private PeriodProof.Bounds withItsStart(
            int index, PeriodRequest request, CertifiedHeader head, @Nullable CertifiedHeader after) {
        var name = new TopicPartition(topic.name(), index);
        Long asked = request.firstOffsets().get(index);
        long first =
                asked != null ? asked : request.sinceMillis() == 0 ? 0 : times.offsetAt(name, request.sinceMillis());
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
            var bounds = new PeriodProof.Bounds(trim.batch(), trim.checkpoint(), after);
            ChainHead start = Objects.requireNonNull(bounds.start());
            // Where the offset is given, it alone tells whether a message has expired.
            if (start.nextOffset() == first && (asked != null || start.timeMillis() < request.sinceMillis())) {
                return bounds;
            }
        }
        throw expired(name);
    }

    private static ClientException expired(TopicPartition name) {
        return new ClientException(Failure.GAP, "Part of the period has expired in " + name + ".");
    }
}
