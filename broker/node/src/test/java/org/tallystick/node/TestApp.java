package org.tallystick.node;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.transport.LocalIdentity;

/** An app that speaks the client protocol by hand, so that these tests need no client library. It verifies all it gets. */
final class TestApp {
    private final ClientProfile profile;
    private final LocalIdentity identity;
    private final Roster roster;
    private final Verifier verifier;

    TestApp(ExchangeFolder exchange) {
        this(exchange, 0);
    }

    TestApp(ExchangeFolder exchange, int issuer) {
        this(exchange, issuer, "test");
    }

    TestApp(ExchangeFolder exchange, int issuer, String name) {
        profile = exchange.issue(issuer, name);
        identity = LocalIdentity.of(profile);
        roster = profile.roster();
        verifier = new Verifier(roster, new SignatureCache(1024));
    }

    LocalIdentity identity() {
        return identity;
    }

    /** As the previous release does. No program may choose its levels, so this takes reflection. */
    void speakOnlyLevelFour() throws ReflectiveOperationException {
        Class<?> range = Class.forName(LocalIdentity.class.getPackageName() + ".LevelRange");
        Constructor<?> levels = range.getDeclaredConstructor(int.class, int.class);
        Field own = LocalIdentity.class.getDeclaredField("levels");
        levels.setAccessible(true);
        own.setAccessible(true);
        own.set(identity, levels.newInstance(FormatLevel.FOURTH, FormatLevel.FOURTH));
    }

    RawLink connect(int member) {
        return new RawLink(identity, member, roster.group(0).node(member).clientAddress(), 0);
    }

    /** Returns the ID of the new topic's first partition. */
    int createTopic(int member, String name, int partitions) throws InvalidProofException {
        publish(
                member,
                slice(
                        Catalog.GOVERNANCE_PARTITION,
                        0,
                        new CreateTopic(name, partitions).with(Access.OPEN).encode()));
        var catalog = new Catalog(roster);
        try (RawLink link = subscribe(member, Catalog.GOVERNANCE_PARTITION)) {
            var placed = new ArrayList<Placement>();
            while (placed.stream().noneMatch(placement -> placement.topic().equals(name))) {
                link.await(ToClient.Deliver.class)
                        .range()
                        .batches()
                        .forEach(batch -> placed.addAll(catalog.apply(batch)));
            }
        }
        return catalog.topic(name).orElseThrow().firstPartition();
    }

    Submission slice(int partition, long sequence, String text) {
        return slice(partition, sequence, text.getBytes(StandardCharsets.UTF_8));
    }

    Submission slice(int partition, long sequence, byte[] record) {
        AppId app = profile.credential().app();
        Records records = Records.of(List.of(record));
        var header = new SliceHeader(new PublisherId(app, 0), partition, 0, sequence, 1, records.root());
        Authorship authorship = Authorship.sign(
                        roster.exchange(), profile.credential(), profile.keys().signing(), List.of(header))
                .getFirst();
        var slice = new Slice(header, authorship, records);
        List<TagKey> tagKeys = roster.group(0).nodes().stream()
                .map(node -> profile.keys()
                        .agreement()
                        .agree(node.keys().agreement(), roster.exchange(), app)
                        .orElseThrow())
                .toList();
        return new Submission(slice, Authenticator.of(tagKeys, slice));
    }

    /** Sends the slice again as a client would: after each refusal, and when the node begins to catch up, since it acknowledges nothing then. Returns its proven offset. */
    long publish(int member, Submission slice) throws InvalidProofException {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        try (RawLink link = connect(member)) {
            while (true) {
                link.send(new ToNode.Publish(List.of(slice)));
                ToClient answer = link.await(message -> message instanceof ToClient.Refused
                        || (message instanceof ToClient.StandingIs news && news.standing() == Standing.CATCHING_UP)
                        || (message instanceof ToClient.Logged logged
                                && logged.proof().header().equals(slice.header())));
                if (answer instanceof ToClient.Logged logged) {
                    verifier.verify(logged.proof());
                    return logged.proof().firstOffset();
                }
                if (System.nanoTime() - deadline > 0) {
                    throw new AssertionError("Still " + answer);
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            }
        }
    }

    /** Reads from the start until it has at least {@code count} records. */
    List<String> read(int member, int partition, int count) throws InvalidProofException {
        var texts = new ArrayList<String>();
        ChainHead head = ChainHead.genesis(roster.exchange(), partition);
        try (RawLink link = subscribe(member, partition)) {
            while (texts.size() < count) {
                CertifiedRange range = link.await(ToClient.Deliver.class).range();
                verifier.verifyAfter(head, range);
                head = range.last().head();
                range.batches().stream()
                        .flatMap(batch -> batch.slices().stream())
                        .flatMap(slice -> slice.records().toList().stream())
                        .forEach(record -> texts.add(new String(record, StandardCharsets.UTF_8)));
            }
        }
        return texts;
    }

    private RawLink subscribe(int member, int partition) {
        RawLink link = connect(member);
        link.send(new ToNode.Credit(Integer.MAX_VALUE));
        link.send(new ToNode.Subscribe(1, List.of(new PartitionHeight(partition, 0))));
        return link;
    }
}
