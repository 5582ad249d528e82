package org.tallystick.client.offline;

import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.RosterProof;

/** The topic has three partitions, and only the second has messages. Its three batches are a millisecond apart. */
final class PeriodVectors extends ProofVector.Maker {
    private static final long SECOND = ProofFactory.TIME_MILLIS + 1;
    private static final long THIRD = SECOND + 1;
    private static final long LATER = THIRD + 1000;
    private static final int TOPIC_ID = 2;
    private static final int[] ALL_SEVEN = {0, 1, 2, 3, 4, 5, 6};
    private static final PeriodProof.Bounds EMPTY = new PeriodProof.Bounds(null, null, null);

    interface Word {
        PeriodProof.GroupWord on(Digest subject);
    }

    private final TopicEnds.Draft truth = new TopicEnds.Draft(TOPIC_ID, 3, LATER, List.of(0L, 3L, 0L));
    private final Word word = word(proofFactory, truth, ProofFactory.QUORUM);

    List<ProofVector> make() throws InvalidProofException {
        byte[] good = period(SECOND, THIRD, word, between(first, third));
        valid("one-batch", good, "{'partitionId':3,'firstOffset':'5','nextOffset':'6'}");
        valid("to-an-idle-end", period(0, LATER, word, between(null, third)), "'firstOffset':'0','nextOffset':'7'");
        valid(
                "nothing-in-it",
                period(THIRD + 1, LATER, word, between(third, third)),
                "'firstOffset':'7','nextOffset':'7'");
        valid("after-a-trim", period(SECOND, LATER, word, trimmedAt(first)), "'firstOffset':'5','nextOffset':'7'");
        invalid("trimmed-too-far", period(SECOND, LATER, word, trimmedAt(second)), "not from before the period");
        PeriodProof.Bounds trimmed = trimmedAt(first);
        invalid(
                "made-up-trim",
                period(SECOND, LATER, word, new PeriodProof.Bounds(header(first), trimmed.trim(), trimmed.after())),
                "checkpoint is not in the batch");
        invalid("starts-late", period(SECOND, LATER, word, between(second, third)), "not from before the period");
        invalid("ends-early", period(0, LATER, word, between(null, second)), "goes on beyond");
        invalid("passed-off-as-empty", period(0, LATER, word, EMPTY), "goes on beyond");
        invalid("end-not-reached", period(0, LATER + 1, word, between(null, third)), "before the period's end");
        invalid("backwards", period(THIRD, SECOND, word, between(first, third)), "ends before it begins");
        List<PeriodProof.Bounds> oneBatch = List.of(EMPTY, between(first, third), EMPTY);
        Word onOneBatch = subject -> word.on(PeriodProof.subjectOf(SECOND, THIRD, oneBatch, termsOf(oneBatch, THIRD)));
        addTerms(oneBatch, onOneBatch);
        invalid("altered-time", period(SECOND, THIRD + 1, onOneBatch, between(first, third)), "signature is wrong");
        invalid("loosened-start", period(SECOND, THIRD, onOneBatch, between(null, third)), "signature is wrong");
        invalid("bytes-left-over", resized(good, 1), "not the proof of a period");
        invalid("another-exchange", good, new ProofFactory("rival", 7).roster, "signature is wrong");
        invalid("too-few-words", whole(word(proofFactory, truth, 0, 1, 2, 3)), "too few nodes");
        invalid("one-word-twice", whole(word(proofFactory, truth, 0, 1, 2, 3, 3)), "out of order");
        invalid(
                "topic-has-grown",
                whole(word(
                        proofFactory, new TopicEnds.Draft(TOPIC_ID, 4, LATER, truth.heights()), ProofFactory.QUORUM)),
                "has 4 partitions");
        invalid(
                "word-on-another-topic",
                whole(word(proofFactory, new TopicEnds.Draft(5, 3, LATER, truth.heights()), ProofFactory.QUORUM)),
                "another topic");
        var twice = between(null, third);
        invalid(
                "ends-of-another-partition",
                period(proofFactory, 0, LATER, List.of(word), twice, twice, EMPTY),
                "another partition");
        invalid("partition-left-out", period(proofFactory, 0, LATER, List.of(word), EMPTY, twice), "every partition");
        valid("keys-retired", good, rotated(4).roster, "'conclusive':false");
        ProofFactory later = rotated(4);
        var lastNow = new PeriodProof.Bounds(null, null, CertifiedHeader.of(later.certified(third), 0));
        valid(
                "only-the-words-retired",
                period(later, 0, LATER, List.of(word), EMPTY, lastNow, EMPTY),
                "'conclusive':false");
        valid(
                "across-changes",
                period(later, 0, LATER, List.of(word(later, truth, ProofFactory.QUORUM)), EMPTY, lastNow, EMPTY),
                "'conclusive':true");

        ProofFactory grown = ProofFactory.ofSeven();
        var ofRoot = word(grown, new TopicEnds.Draft(TOPIC_ID, 3, LATER, List.of()), ProofFactory.QUORUM);
        grown.addGroup();
        var ofHost = word(grown, new TopicEnds.Draft(TOPIC_ID, 3, LATER, List.of(0L, 0L, 0L)), ProofFactory.QUORUM);
        valid(
                "added-group",
                period(grown, 0, LATER, List.of(ofRoot, ofHost), EMPTY, EMPTY, EMPTY),
                "'conclusive':true");
        invalid("without-group-zero", period(grown, 0, LATER, List.of(ofHost), EMPTY, EMPTY, EMPTY), "every group");
        addSeats();
        retireKeys();
        return vectors;
    }

    private void addTerms(List<PeriodProof.Bounds> oneBatch, Word onOneBatch) {
        BiFunction<Word, PeriodProof.@Nullable Terms, byte[]> file =
                (said, terms) -> period(proofFactory, SECOND, THIRD, List.of(said), oneBatch, terms);
        List<Digest> hashes = List.of(second.hash());
        valid("version-1", file.apply(word, null), "'lastHashes':['','','']");
        valid(
                "version-1-to-an-idle-end",
                period(proofFactory, 0, LATER, List.of(word), List.of(EMPTY, between(null, third), EMPTY), null),
                "'lastHashes':['','" + third.hash());
        valid(
                "cut-by-a-recovery",
                file.apply(word, new PeriodProof.Terms(false, true, hashes)),
                "'terms':{'ofACopy':false,'cutByARecovery':true}");
        valid("of-a-copy", file.apply(word, new PeriodProof.Terms(true, false, hashes)), "'ofACopy':true");
        invalid("passed-off-as-version-1", file.apply(onOneBatch, null), "signature is wrong");
        invalid(
                "altered-flag",
                file.apply(onOneBatch, new PeriodProof.Terms(true, false, hashes)),
                "signature is wrong");
        invalid(
                "altered-hash",
                file.apply(onOneBatch, new PeriodProof.Terms(false, false, List.of(third.hash()))),
                "signature is wrong");
        invalid("hash-left-out", file.apply(word, new PeriodProof.Terms(false, false, List.of())), "one hash for each");
        for (int early = 0; early <= 1; early++) {
            long date = THIRD + PeriodProof.BACKDATING_MILLIS - early;
            Word late =
                    word(proofFactory, new TopicEnds.Draft(TOPIC_ID, 3, date, truth.heights()), ProofFactory.QUORUM);
            valid(
                    early == 0 ? "final" : "a-millisecond-from-final",
                    file.apply(late, termsOf(oneBatch, THIRD)),
                    "'closedUntilMillis':'" + (THIRD - early));
        }
    }

    /** In each that is not conclusive, the keys in use could all be those of liars, and of honest nodes that were a moment behind. */
    private void retireKeys() throws InvalidProofException {
        valid("a-retired-word-among-five", idle(rotated(1), proofFactory, ProofFactory.QUORUM), "'conclusive':false");
        valid("two-retired-words-among-seven", idle(rotated(2), proofFactory, ALL_SEVEN), "'conclusive':true");
        valid("three-retired-words-among-seven", idle(rotated(3), proofFactory, ALL_SEVEN), "'conclusive':false");

        Roster founders = grownTo(4).roster;
        ProofFactory six = grownTo(6);
        ProofFactory left = grownTo(6).without(2);
        valid("a-leavers-word-among-four", idle(left, six, 2, 3, 4, 5), founders, "'conclusive':false");
        valid("a-leavers-word-among-five", idle(left, six, 1, 2, 3, 4, 5), founders, "'conclusive':true");
        valid("four-words-once-two-may-lie", idle(grownTo(7), six, 2, 3, 4, 5), founders, "'conclusive':false");
        valid("five-words-once-two-may-lie", idle(grownTo(7), six, 1, 2, 3, 4, 5), founders, "'conclusive':true");

        // Two of six may lack an acknowledged batch, whether the words are from just before there were six, or just
        // after.
        valid(
                "three-in-use-from-before-six",
                idle(withANewKey(grownTo(6)), grownTo(5), 0, 1, 3, 4),
                founders,
                "'conclusive':false");
        valid(
                "three-in-use-from-after-six",
                idle(withANewKey(grownTo(6).without(2)), left, 0, 1, 3, 4),
                founders,
                "'conclusive':false");
        valid(
                "three-in-use-of-five",
                idle(withANewKey(grownTo(5)), grownTo(5), 0, 1, 3, 4),
                founders,
                "'conclusive':true");
    }

    private static ProofFactory withANewKey(ProofFactory exchange) throws InvalidProofException {
        exchange.changeSeat(0, exchange.roster.memberName(0));
        return exchange;
    }

    /** It says that the topic is empty. Only its words are from then. */
    static byte[] idle(ProofFactory now, ProofFactory then, int... members) {
        var nothing = new TopicEnds.Draft(TOPIC_ID, 3, LATER, List.of(0L, 0L, 0L));
        return period(now, 0, LATER, List.of(word(then, nothing, members)), EMPTY, EMPTY, EMPTY);
    }

    private void addSeats() throws InvalidProofException {
        Roster founders = grownTo(4).roster;
        ProofFactory five = grownTo(5);
        var idle = new TopicEnds.Draft(TOPIC_ID, 3, LATER, List.of(0L, 0L, 0L));
        Function<Word, byte[]> file = said -> period(five, 0, LATER, List.of(said), EMPTY, EMPTY, EMPTY);
        valid("four-words-of-five", file.apply(word(five, idle, 1, 2, 3, 4)), founders, "'conclusive':true");
        invalid("three-words-of-five", file.apply(word(five, idle, 0, 1, 2)), founders, "too few nodes");
        valid("three-words-of-four", file.apply(word(five, founders, idle, 0, 1, 2)), founders, "'conclusive':true");
        invalid("word-before-its-seat", file.apply(word(five, founders, idle, 0, 1, 4)), founders, "had no seat");

        ProofFactory shrunk = grownTo(5).without(1);
        Function<Word, byte[]> later = said -> period(shrunk, 0, LATER, List.of(said), EMPTY, EMPTY, EMPTY);
        valid("three-words-of-those-who-stay", later.apply(word(shrunk, idle, 0, 2, 4)), founders, "'conclusive':true");
        invalid("word-after-leaving", later.apply(word(shrunk, idle, 0, 1, 2)), founders, "had no seat");
        valid(
                "word-before-leaving",
                later.apply(word(shrunk, five.roster, idle, 0, 1, 2, 3)),
                founders,
                "'conclusive':true");
        invalid(
                "three-words-before-leaving",
                later.apply(word(shrunk, five.roster, idle, 0, 2, 4)),
                founders,
                "too few nodes");
    }

    private CertifiedHeader header(Batch batch) {
        return CertifiedHeader.of(proofFactory.certified(batch), 0);
    }

    private PeriodProof.Bounds between(@Nullable Batch before, Batch after) {
        return new PeriodProof.Bounds(before == null ? null : header(before), null, header(after));
    }

    private PeriodProof.Bounds trimmedAt(Batch lastGone) {
        var checkpoint =
                new Checkpoint(Snapshot.empty(third.head()), Snapshot.empty(lastGone.head()), Retention.DEFAULT);
        CertifiedHeader proof = header(Batch.checkpointAfter(third.head(), 0, 0, LATER, 0, checkpoint));
        return new PeriodProof.Bounds(proof, checkpoint, proof);
    }

    static Word word(ProofFactory exchange, TopicEnds.Draft draft, int... members) {
        return word(exchange, exchange.roster, draft, members);
    }

    /** @param roster the one that the nodes say that they know */
    private static Word word(ProofFactory exchange, Roster roster, TopicEnds.Draft draft, int... members) {
        int group = exchange.group;
        List<SigningKey> keys = IntStream.range(0, exchange.roster.members().size())
                .mapToObj(exchange::keyOf)
                .toList();
        return subject -> new PeriodProof.GroupWord(
                roster.charterOf(group),
                IntStream.of(members)
                        .mapToObj(member -> draft.signedBy(roster, group, member, keys.get(member), subject))
                        .toList());
    }

    private byte[] whole(Word said) {
        return period(0, LATER, said, between(null, third));
    }

    private byte[] period(long since, long until, Word said, PeriodProof.Bounds busy) {
        return period(proofFactory, since, until, List.of(said), EMPTY, busy, EMPTY);
    }

    private static byte[] period(
            ProofFactory exchange, long since, long until, List<Word> words, PeriodProof.Bounds... bounds) {
        return period(exchange, since, until, words, List.of(bounds), termsOf(List.of(bounds), until));
    }

    /** In these vectors, an end from after the period follows its last message at once. */
    private static PeriodProof.Terms termsOf(List<PeriodProof.Bounds> bounds, long until) {
        List<Digest> lastHashes = bounds.stream()
                .filter(of -> of.firstOffset() < of.nextOffset(until))
                .map(of -> Objects.requireNonNullElse(
                        of.lastHash(until),
                        Objects.requireNonNull(of.after()).header().parent()))
                .toList();
        return new PeriodProof.Terms(false, false, lastHashes);
    }

    static byte[] period(
            ProofFactory exchange,
            long since,
            long until,
            List<Word> words,
            List<PeriodProof.Bounds> bounds,
            PeriodProof.@Nullable Terms terms) {
        Digest subject = PeriodProof.subjectOf(since, until, bounds, terms);
        return new PeriodProof(
                        since,
                        until,
                        RosterProof.of(exchange.roster, 0),
                        List.of(exchange.placement()),
                        words.stream().map(word -> word.on(subject)).toList(),
                        bounds,
                        terms)
                .encode();
    }
}
