package org.tallystick.storage;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.journal.AppNumbers;

/** Well-formed values. The store checks no signature, so theirs are random. */
final class SampleRecords {
    private static final Signature ISSUER_SIGNATURE = new Signature(bytes(Signature.BYTES, new Random(7)));

    static final Roster ROSTER = roster("harbour");
    static final Seat SEAT = new Seat(ROSTER, 0, 1);

    /** Of partitions 1 and 2, once their topics are created. */
    static final List<Retention> RETENTIONS =
            List.of(new Retention(1000, Retention.UNLIMITED), new Retention(Retention.UNLIMITED, 3000));

    /** A publisher from this number on has an ID that expires: at second 1, and one later for each further multiple. */
    static final int FIRST_EXPIRING = 100_000;

    private static final PublicKeys APP_KEYS = keys(new Random(1));

    /** One object for each, as decoding gives. */
    private static final Map<Integer, PublisherId> PUBLISHERS = new ConcurrentHashMap<>();

    private SampleRecords() {}

    static Roster roster(String name) {
        var random = new Random(0);
        var address = new Address("localhost", 1);
        return Roster.founding(
                name,
                IntStream.range(0, 4)
                        .mapToObj(i -> new Member(
                                "member-" + i, SigningKey.generate(random).verifyingKey()))
                        .toList(),
                List.of(new Group(IntStream.range(0, 4)
                        .mapToObj(_ -> new NodeEntry(keys(random), address, address))
                        .toList())));
    }

    static Retention retentionOf(int partition) {
        return partition >= 1 && partition <= RETENTIONS.size() ? RETENTIONS.get(partition - 1) : Retention.FOREVER;
    }

    /** A negative number gives an app of its own. All others are IDs of one app. */
    static PublisherId publisher(int number) {
        return PUBLISHERS.computeIfAbsent(
                number,
                _ -> number < 0
                        ? new PublisherId(new AppId(-number % 4, "app" + number, keys(new Random(number))), 0)
                        : new PublisherId(new AppId(0, "app", APP_KEYS), number, number / FIRST_EXPIRING * 1000L));
    }

    static AppNumbers.App appOf(PublisherId publisher) {
        return new AppNumbers.App(publisher, ISSUER_SIGNATURE);
    }

    static Slice slice(int partition, int publisher, SequenceState from, List<byte[]> values, Random random) {
        var records = Records.of(values);
        Signature issuerSignature = publisher < 0
                ? new Signature(bytes(Signature.BYTES, new Random(publisher * 0x9e3779b97f4a7c15L)))
                : ISSUER_SIGNATURE;
        var header = new SliceHeader(
                publisher(publisher), partition, from.session(), from.nextSequence(), records.count(), records.root());
        return new Slice(
                header,
                new Authorship(
                        new MerklePath(0, 1, List.of()),
                        new Signature(bytes(Signature.BYTES, random)),
                        issuerSignature),
                records);
    }

    static StatementProof statementProof(int signer, Random random) {
        return new StatementProof(
                signer, new MerklePath(0, 1, List.of()), new Signature(bytes(Signature.BYTES, random)));
    }

    static Quorum quorum(Phase phase, List<Leaf> leaves, Random random) {
        return new Quorum(
                phase,
                new Bundle(leaves),
                IntStream.range(0, 3)
                        .mapToObj(signer -> new SignedVote(LeafSet.ALL, statementProof(signer, random)))
                        .toList(),
                3);
    }

    static byte[] bytes(int length, Random random) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static PublicKeys keys(Random random) {
        return ByteReader.decode(
                new ByteWriter()
                        .put(SigningKey.generate(random).verifyingKey())
                        .raw(bytes(32, random))
                        .toArray(),
                PublicKeys::read);
    }
}
