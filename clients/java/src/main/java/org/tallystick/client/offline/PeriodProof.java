package org.tallystick.client.offline;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.proof.WordCount;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.RosterProof;

/**
 * Proves which partitions a topic has, and between which offsets each holds the messages of a period. It shows no message. A
 * {@link Handover} holds exports against it.
 *
 * @param untilMillis the first time that is not in the period
 * @param words for group 0 and each group that hosts the topic, in order
 * @param bounds for each partition
 * @param terms null in a file of version 1
 */
public record PeriodProof(
        long sinceMillis,
        long untilMillis,
        RosterProof keys,
        List<PlacementProof> placements,
        List<GroupWord> words,
        List<Bounds> bounds,
        @Nullable Terms terms)
        implements Encodable {
    /** A voter prepares no new batch that is dated so much before its clock. */
    public static final long BACKDATING_MILLIS = 30_000;

    private static final String FIRST_LINE = "tallystick-period-2\n";
    private static final String FIRST_LINE_OF_VERSION_1 = "tallystick-period-1\n";
    private static final int MAX_PLACEMENTS = 64;

    /**
     * What the maker states besides times and offsets. The words cover it, so no later holder can change it.
     *
     * @param isOfACopy whether it is one of a series, of which none may be missing
     * @param isCutByARecovery whether a recovery may have given up messages with a time in the period
     * @param lastHashes of the batch that holds the period's last message, for each partition that has one
     */
    public record Terms(boolean isOfACopy, boolean isCutByARecovery, List<Digest> lastHashes) implements Encodable {
        static Terms read(ByteReader in) {
            return new Terms(in.bool(), in.bool(), in.list(CreateTopic.MAX_PARTITIONS, Digest::read));
        }

        @Override
        public void write(ByteWriter out) {
            out.bool(isOfACopy).bool(isCutByARecovery).list(lastHashes);
        }
    }

    /** What at least a quorum of one group's nodes said after the period. */
    public record GroupWord(@Nullable Charter charter, List<TopicEnds> ends) implements Encodable {
        static GroupWord read(ByteReader in) {
            return new GroupWord(in.optional(Charter::read), in.list(Group.MAX_SIZE, TopicEnds::read));
        }

        @Override
        public void write(ByteWriter out) {
            out.optional(charter).list(ends);
        }
    }

    /**
     * Times never fall along a log, so a batch from before the period and one from after it enclose all of it.
     *
     * @param before null if the period begins with the log
     * @param trim the checkpoint that {@code before} is the header of, if its trim point stands for a batch that has expired
     * @param after or else the last batch, by the nodes' word. Null if by that word there is none
     */
    public record Bounds(
            @Nullable CertifiedHeader before,
            @Nullable Checkpoint trim,
            @Nullable CertifiedHeader after) implements Encodable {
        public Bounds {
            MalformedException.require(trim == null || before != null, "a checkpoint lacks its header");
        }

        /** The last batch that is left out. */
        public @Nullable ChainHead start() {
            return trim != null ? trim.start().head() : before == null ? null : ChainHead.at(before.header());
        }

        public long firstOffset() {
            ChainHead start = start();
            return start == null ? 0 : start.nextOffset();
        }

        /** Null unless its end is itself the batch that holds the period's last message. */
        public @Nullable Digest lastHash(long untilMillis) {
            BatchHeader end = after == null ? null : after.header();
            return end != null && end.timeMillis() < untilMillis && end.recordCount() > 0 ? end.hash() : null;
        }

        public long nextOffset(long untilMillis) {
            if (after == null) {
                return 0;
            }
            BatchHeader end = after.header();
            return end.timeMillis() >= untilMillis ? end.firstOffset() : end.nextOffset();
        }

        /** Whether no batch up to that height can hold a message of the period beyond these bounds. */
        public static boolean reaches(@Nullable CertifiedHeader after, long height, long untilMillis) {
            return after == null
                    ? height == 0
                    : after.header().timeMillis() >= untilMillis
                            || after.header().height() >= height;
        }

        static Bounds read(ByteReader in) {
            return new Bounds(
                    in.optional(CertifiedHeader::read),
                    in.optional(Checkpoint::read),
                    in.optional(CertifiedHeader::read));
        }

        @Override
        public void write(ByteWriter out) {
            out.optional(before).optional(trim).optional(after);
        }
    }

    /**
     * The offsets that one partition has in the period.
     *
     * @param lastHash that of the batch which holds the last of them. Null if there is none, or if a file of version 1 does not tell
     */
    public record Stretch(
            int index,
            int partitionId,
            long firstOffset,
            long nextOffset,
            @Nullable Digest lastHash) {
        public long count() {
            return nextOffset - firstOffset;
        }

        /** Whether that has the same messages, as far as this one tells. */
        public boolean isConfirmedBy(Stretch other) {
            return other.equals(new Stretch(
                    index, partitionId, firstOffset, nextOffset, lastHash == null ? other.lastHash : lastHash));
        }
    }

    public TopicLayout topic() {
        return new TopicLayout.Bare(
                placements.stream().map(PlacementProof::placement).toList());
    }

    public List<Stretch> stretches() {
        TopicLayout topic = topic();
        Iterator<Digest> stated = terms == null ? null : terms.lastHashes.iterator();
        var stretches = new ArrayList<Stretch>();
        for (Bounds of : bounds) {
            int index = stretches.size();
            long first = of.firstOffset();
            long next = of.nextOffset(untilMillis);
            Digest lastHash = first == next ? null : stated == null ? of.lastHash(untilMillis) : stated.next();
            stretches.add(new Stretch(index, topic.partitionId(index), first, next, lastHash));
        }
        return List.copyOf(stretches);
    }

    /** By partition ID, the hash of the batch with the last message before the period, where it begins with that batch. */
    Map<Integer, Digest> startHashes() {
        TopicLayout topic = topic();
        var hashes = new HashMap<Integer, Digest>();
        for (int index = 0; index < bounds.size(); index++) {
            CertifiedHeader before = bounds.get(index).before;
            if (before != null && before.header().recordCount() > 0) {
                hashes.put(topic.partitionId(index), before.header().hash());
            }
        }
        return hashes;
    }

    /** No message beyond these bounds can ever get an earlier time than this. The period is final if that is its end. */
    public long closedUntilMillis() {
        return words.stream()
                .flatMap(word -> word.ends.stream())
                .mapToLong(word -> Math.max(0, word.dateMillis() - BACKDATING_MILLIS))
                .reduce(untilMillis, Math::min);
    }

    public boolean isFinal() {
        return closedUntilMillis() == untilMillis;
    }

    /** What the nodes sign with their words. Without it, a damaged file could pass for another true period, with other times or looser offsets. */
    public static Digest subjectOf(long sinceMillis, long untilMillis, List<Bounds> bounds, @Nullable Terms terms) {
        // Written out first, because finding an offset hashes a header, which a leaf must not do while it is hashed.
        var subject = new ByteWriter().i64(sinceMillis).i64(untilMillis);
        bounds.forEach(of -> subject.i64(of.firstOffset()).i64(of.nextOffset(untilMillis)));
        if (terms != null) {
            subject.put(terms);
        }
        return MerkleTree.leafHash(out -> out.raw(subject.toArray()));
    }

    public long messageCount() {
        return stretches().stream().mapToLong(Stretch::count).sum();
    }

    /** Group 0 always gives its word, since it is the first to know that a topic has grown. */
    public static List<Integer> groupsFor(TopicLayout topic) {
        return Stream.concat(Stream.of(GroupTree.ROOT), topic.groups().stream())
                .distinct()
                .sorted()
                .toList();
    }

    public static List<Integer> indexesIn(TopicLayout topic, int group) {
        return IntStream.range(0, topic.partitionCount())
                .filter(index -> topic.groupOf(index) == group)
                .boxed()
                .toList();
    }

    /** Checks that a node's word is from after the period, and that it knows of nothing which these last batches leave out. */
    public static void checkAgrees(
            TopicEnds word,
            TopicLayout topic,
            List<Integer> hosted,
            IntFunction<@Nullable CertifiedHeader> after,
            long untilMillis)
            throws InvalidProofException {
        check(word.topic() == topic.firstPartition(), "a node's word is about another topic");
        check(
                word.partitionCount() == topic.partitionCount()
                        && word.heights().size() == hosted.size(),
                "the topic has " + word.partitionCount() + " partitions, by a node's word");
        check(word.dateMillis() >= untilMillis, "a node's word is from before the period's end");
        for (int i = 0; i < hosted.size(); i++) {
            check(
                    Bounds.reaches(after.apply(hosted.get(i)), word.heights().get(i), untilMillis),
                    "partition " + hosted.get(i) + " goes on beyond the period's last batch, by a node's word");
        }
    }

    public FileVerdict.OfPeriod verify(Roster known) throws InvalidProofException {
        check(sinceMillis < untilMillis, "the period ends before it begins");
        Verifier root = keys.verifierFor(known, GroupTree.ROOT);
        boolean isConclusive = verifyPlacements(root);
        TopicLayout topic = topic();
        check(bounds.size() == topic.partitionCount(), "the period does not have every partition of the topic");
        check(
                terms == null
                        || terms.lastHashes.size()
                                == bounds.stream()
                                        .filter(of -> of.firstOffset() < of.nextOffset(untilMillis))
                                        .count(),
                "the period does not have one hash for each partition with messages");
        Digest subject = subjectOf(sinceMillis, untilMillis, bounds, terms);
        List<Integer> groups = groupsFor(topic);
        check(words.size() == groups.size(), "the period does not have the word of every group");
        for (int i = 0; i < groups.size(); i++) {
            int group = groups.get(i);
            Verifier verifier = new RosterProof(List.of(), words.get(i).charter).verifierFor(root.roster(), group);
            List<Integer> hosted = indexesIn(topic, group);
            isConclusive &= verifyWords(words.get(i).ends, verifier, group, subject);
            for (TopicEnds word : words.get(i).ends) {
                checkAgrees(word, topic, hosted, index -> bounds.get(index).after, untilMillis);
            }
            for (int index : hosted) {
                isConclusive &= verifyBounds(bounds.get(index), verifier, group, topic.partitionId(index));
            }
        }
        return new FileVerdict.OfPeriod(this, isConclusive);
    }

    private boolean verifyPlacements(Verifier verifier) throws InvalidProofException {
        check(!placements.isEmpty(), "the period has no topic");
        boolean isConclusive = true;
        int nextIndex = 0;
        for (PlacementProof proof : placements) {
            Placement placement = proof.placement();
            check(
                    placement.topic().equals(placements.get(0).placement().topic())
                            && placement.firstIndex() == nextIndex,
                    "the placements are not those of one topic, in order");
            nextIndex = placement.endIndex();
            proof.verify(verifier.trustingRetiredKeys());
            isConclusive &= InvalidProofException.isConclusive(() -> proof.verify(verifier));
        }
        return isConclusive;
    }

    private static boolean verifyWords(List<TopicEnds> ends, Verifier verifier, int group, Digest subject)
            throws InvalidProofException {
        check(!ends.isEmpty(), "too few nodes have given their word");
        int epoch = ends.get(0).epoch();
        int keysInUse = 0;
        int lastMember = -1;
        for (TopicEnds word : ends) {
            check(
                    word.member() > lastMember && word.epoch() == epoch,
                    "the nodes' words are out of order, or of two epochs");
            lastMember = word.member();
            keysInUse += word.verify(verifier, group, subject).isCurrent() ? 1 : 0;
        }
        Group then = verifier.roster().asOf(epoch).group(GroupTree.ROOT);
        check(ends.size() >= then.quorum(), "too few nodes have given their word");
        return keysInUse >= WordCount.needed(verifier.roster(), epoch);
    }

    private boolean verifyBounds(Bounds of, Verifier verifier, int group, int partition) throws InvalidProofException {
        boolean isConclusive = true;
        for (CertifiedHeader proof :
                Stream.of(of.before, of.after).filter(Objects::nonNull).toList()) {
            check(
                    proof.header().partition() == partition && proof.header().group() == group,
                    "one of the period's ends is of another partition");
            verifier.trustingRetiredKeys().verify(proof);
            isConclusive &= InvalidProofException.isConclusive(() -> verifier.verify(proof));
        }
        if (of.trim != null) {
            verifier.trustingRetiredKeys().verify(new CertifiedCheckpoint(of.trim, Objects.requireNonNull(of.before)));
        }
        ChainHead start = of.start();
        check(
                start == null || start.timeMillis() < sinceMillis,
                "a batch that is left out is not from before the period");
        check(of.firstOffset() <= of.nextOffset(untilMillis), "a partition ends before it begins");
        return isConclusive;
    }

    static boolean beginsOne(String start) {
        return start.startsWith(FIRST_LINE) || start.startsWith(FIRST_LINE_OF_VERSION_1);
    }

    static PeriodProof decode(byte[] file) throws InvalidProofException {
        try {
            return ByteReader.decode(file, in -> {
                boolean hasTerms = in.skipIfNext(FIRST_LINE.getBytes(StandardCharsets.US_ASCII));
                in.skip(hasTerms ? 0 : FIRST_LINE_OF_VERSION_1.length());
                return new PeriodProof(
                        in.u64(),
                        in.u64(),
                        RosterProof.read(in),
                        in.list(MAX_PLACEMENTS, PlacementProof::read),
                        in.list(CreateTopic.MAX_PARTITIONS + 1, GroupWord::read),
                        in.list(CreateTopic.MAX_PARTITIONS, Bounds::read),
                        hasTerms ? Terms.read(in) : null);
            });
        } catch (MalformedException e) {
            throw InvalidProofException.unreadable(" or is not the proof of a period", e);
        }
    }

    @Override
    public void write(ByteWriter out) {
        out.raw((terms == null ? FIRST_LINE_OF_VERSION_1 : FIRST_LINE).getBytes(StandardCharsets.US_ASCII))
                .i64(sinceMillis)
                .i64(untilMillis);
        out.put(keys).list(placements).list(words).list(bounds);
        if (terms != null) {
            out.put(terms);
        }
    }
}
