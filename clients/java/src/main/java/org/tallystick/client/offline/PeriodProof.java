package org.tallystick.client.offline;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.nio.charset.StandardCharsets;
import java.util.List;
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
 * Proves which partitions a topic has, and between which offsets each holds the messages of a period. It shows no message. Exports
 * that cover those offsets are then all of the period.
 *
 * @param untilMillis the first time that is not in the period
 * @param words for group 0 and each group that hosts the topic, in order
 * @param bounds for each partition
 */
public record PeriodProof(
        long sinceMillis,
        long untilMillis,
        RosterProof keys,
        List<PlacementProof> placements,
        List<GroupWord> words,
        List<Bounds> bounds)
        implements Encodable {
    static final String FIRST_LINE = "tallystick-period-1\n";
    private static final int MAX_PLACEMENTS = 64;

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
        private @Nullable ChainHead start() {
            return trim != null ? trim.start().head() : before == null ? null : ChainHead.at(before.header());
        }

        public long firstOffset() {
            ChainHead start = start();
            return start == null ? 0 : start.nextOffset();
        }

        private long nextOffset(long untilMillis) {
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

    /** The offsets that one partition has in the period. */
    public record Stretch(int index, int partitionId, long firstOffset, long nextOffset) {
        public long count() {
            return nextOffset - firstOffset;
        }
    }

    public TopicLayout topic() {
        return new TopicLayout.Bare(
                placements.stream().map(PlacementProof::placement).toList());
    }

    public List<Stretch> stretches() {
        TopicLayout topic = topic();
        return IntStream.range(0, bounds.size())
                .mapToObj(index -> new Stretch(
                        index,
                        topic.partitionId(index),
                        bounds.get(index).firstOffset(),
                        bounds.get(index).nextOffset(untilMillis)))
                .toList();
    }

    /** What the nodes sign with their words. Without it, a damaged file could pass for another true period, with other times or looser offsets. */
    public static Digest subjectOf(long sinceMillis, long untilMillis, List<Bounds> bounds) {
        // Written out first, because finding an offset hashes a header, which a leaf must not do while it is hashed.
        var subject = new ByteWriter().i64(sinceMillis).i64(untilMillis);
        bounds.forEach(of -> subject.i64(of.firstOffset()).i64(of.nextOffset(untilMillis)));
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
        Digest subject = subjectOf(sinceMillis, untilMillis, bounds);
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

    static PeriodProof decode(byte[] file) throws InvalidProofException {
        try {
            return ByteReader.decode(file, in -> {
                in.skip(FIRST_LINE.length());
                return new PeriodProof(
                        in.u64(),
                        in.u64(),
                        RosterProof.read(in),
                        in.list(MAX_PLACEMENTS, PlacementProof::read),
                        in.list(CreateTopic.MAX_PARTITIONS + 1, GroupWord::read),
                        in.list(CreateTopic.MAX_PARTITIONS, Bounds::read));
            });
        } catch (MalformedException e) {
            throw InvalidProofException.unreadable(" or is not the proof of a period", e);
        }
    }

    @Override
    public void write(ByteWriter out) {
        out.raw(FIRST_LINE.getBytes(StandardCharsets.US_ASCII)).i64(sinceMillis).i64(untilMillis);
        out.put(keys).list(placements).list(words).list(bounds);
    }
}
