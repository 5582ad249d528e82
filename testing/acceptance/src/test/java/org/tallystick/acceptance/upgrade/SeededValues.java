package org.tallystick.acceptance.upgrade;

import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.PackedHeights;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.GuestExcerpt;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.RecoveryLog;
import org.tallystick.ledger.governance.SetCreators;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.proof.Votes;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.ToClient;

/** Makes up a value of any type from a seed, by calling constructors until they accept their arguments. */
final class SeededValues {
    private static final int TRIES = 2000;

    private final Random random;
    /** The lists and options that are being made. A type that holds itself ends at the second step. */
    private final Set<Type> open = new HashSet<>();

    SeededValues(long seed) {
        random = new Random(seed);
    }

    <T> T of(Class<T> type) {
        return type.cast(make(type));
    }

    private Object make(Type type) {
        if (type instanceof ParameterizedType generic) {
            return collectionOf(generic);
        }
        var plain = (Class<?>) type;
        if (plain.isEnum()) {
            return plain.getEnumConstants()[random.nextInt(plain.getEnumConstants().length)];
        }
        return switch (plain.getSimpleName()) {
            case "boolean", "Boolean" -> random.nextBoolean();
            case "int", "Integer" -> Integer.valueOf(random.nextInt(random.nextBoolean() ? 4 : 30));
            case "long", "Long" -> Long.valueOf(random.nextInt(random.nextBoolean() ? 4 : 1 << 30));
            case "String" -> "name-" + random.nextInt(1000);
            case "byte[]" -> bytes(64);
            case "BitSet" -> BitSet.valueOf(bytes(random.nextInt(3)));
            case "Digest" -> Digest.of(bytes(Digest.BYTES));
            case "VerifyingKey" -> new VerifyingKey(bytes(32));
            case "AgreementKey" -> new AgreementKey(bytes(32));
            case "AppId" -> new AppId(of(Integer.class), of(String.class), of(PublicKeys.class));
            case "GuestExcerpt" ->
                new GuestExcerpt(
                        of(Boolean.class),
                        1,
                        2,
                        List.of(new Topic(
                                "name",
                                List.of(new Placement("name", 0, 1, 2, List.of(3))),
                                4,
                                Retention.DEFAULT,
                                true,
                                false,
                                "owner",
                                "owner",
                                new Access(of(AppSet.class), AppSet.NOBODY),
                                false)),
                        List.of(of(GuestExcerpt.Revocation.class)),
                        List.of(of(Charter.class)),
                        List.of(new RecoveryLog.Dated(5, 6, 7)));
            case "Excerpt" ->
                new ToClient.Excerpt(
                        1,
                        2,
                        of(GuestExcerpt.class),
                        of(CertifiedCheckpoint.class),
                        List.of(of(InclusionProof.class)),
                        true);
            case "AppSet" -> AppSet.of(of(String.class), "member/app");
            case "LeafSet" -> LeafSet.of(of(BitSet.class), 16);
            case "Records" -> Records.of(List.of(bytes(3), bytes(5)));
            case "Group" ->
                new Group(Stream.generate(() -> of(NodeEntry.class)).limit(4).toList());
            case "SetCreators" -> new SetCreators("member", AppSet.of("member/" + of(String.class)));
            case "Signed" -> new Signed<>(of(Statement.class), of(StatementProof.class));
            case "MerklePath" -> new MerklePath(2, 3, List.of(of(Digest.class)));
            case "InclusionProof" -> new InclusionProof(2, 3, List.of(of(Digest.class)));
            case "Logged" ->
                ToClient.Logged.of(new CertifiedRange(List.of(batchOfSlices()), of(QuorumProof.class)), 0, 1);
            case "ProofFrame" -> proofFrame();
            case "Slice" -> slice(of(Integer.class));
            case "Batch" -> batch();
            case "Envelope" -> envelope();
            case "Accumulator" -> accumulator();
            case "LogSummary" -> LogSummary.empty(of(ChainHead.class));
            case "PackedHeights" -> PackedHeights.of(List.of(of(Height.class)));
            case "Votes" -> Votes.of(List.of(of(SignedVote.class)));
            default -> plain.isSealed() ? oneKindOf(plain) : construct(plain);
        };
    }

    private ProofFrame proofFrame() {
        var range = new CertifiedRange(
                List.of(batchOfSlices()), of(QuorumProof.class).bare());
        return new ProofFrame(List.of(new ToClient.Deliver(range), ToClient.Logged.of(range, 0, 1)));
    }

    private Object collectionOf(ParameterizedType type) {
        Type[] parts = type.getActualTypeArguments();
        if (type.getRawType() == Map.class) {
            return Map.of(make(parts[0]), make(parts[1]));
        } else if (type.getRawType() == Signed.class) {
            return new Signed<>((Statement) make(parts[0]), of(StatementProof.class));
        }
        if (!open.add(parts[0])) {
            return List.of();
        }
        List<Object> items =
                Stream.generate(() -> make(parts[0])).limit(random.nextInt(3)).toList();
        open.remove(parts[0]);
        return items;
    }

    private Object oneKindOf(Class<?> type) {
        return make(type.getPermittedSubclasses()[random.nextInt(type.getPermittedSubclasses().length)]);
    }

    private Object construct(Class<?> type) {
        Constructor<?> longest = Stream.of(type.isRecord() ? type.getDeclaredConstructors() : type.getConstructors())
                .max(Comparator.<Constructor<?>>comparingInt(Constructor::getParameterCount)
                        .thenComparing(Constructor::toString))
                .orElseThrow(() -> new IllegalStateException("Give SeededValues a way to make a " + type));
        longest.setAccessible(true);
        List<AnnotatedType> parameters = type.isRecord()
                ? Stream.of(type.getRecordComponents())
                        .map(RecordComponent::getAnnotatedType)
                        .toList()
                : List.of(longest.getAnnotatedParameterTypes());
        for (int tries = 1; ; tries++) {
            try {
                return longest.newInstance(
                        parameters.stream().map(this::argumentOf).toArray());
            } catch (ReflectiveOperationException refused) {
                if (tries == TRIES) {
                    throw new IllegalStateException("Give SeededValues a way to make a " + type, refused);
                }
            }
        }
    }

    private @Nullable Object argumentOf(AnnotatedType type) {
        if (!type.isAnnotationPresent(Nullable.class)) {
            return make(type.getType());
        } else if (random.nextBoolean() || !open.add(type.getType())) {
            return null;
        }
        Object present = make(type.getType());
        open.remove(type.getType());
        return present;
    }

    private Slice slice(int partition) {
        Records records = of(Records.class);
        var header = new SliceHeader(
                of(PublisherId.class),
                partition,
                of(Long.class),
                of(Long.class),
                of(Long.class),
                records.count(),
                records.root());
        return new Slice(header, of(Authorship.class), records);
    }

    private Batch batch() {
        return random.nextBoolean()
                ? batchOfSlices()
                : Batch.checkpointAfter(of(ChainHead.class), 3, 4, 5, 6, of(Checkpoint.class));
    }

    private Batch batchOfSlices() {
        ChainHead parent = of(ChainHead.class);
        return Batch.after(parent, 3, 4, 5, 6, List.of(slice(parent.partition()), slice(parent.partition())));
    }

    private Envelope envelope() {
        List<Member> members = Stream.of("a", "b", "c", "d")
                .map(name -> new Member(name, of(VerifyingKey.class)))
                .toList();
        Roster roster = Roster.founding("sample", members, List.of(of(Group.class)));
        return Envelope.sign(roster, 0, 1, SigningKey.generate(random), List.of(of(Statement.class)));
    }

    private Accumulator accumulator() {
        var tree = new Accumulator();
        Stream.generate(() -> of(Digest.class)).limit(3).forEach(tree::append);
        return tree;
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
