package org.tallystick.ledger.governance;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Names;

/**
 * Asks for a topic. An app may log it as a record by itself, for its own member and within that member's limits. As part
 * of a motion it needs a name in some member's namespace, and a quorum can let it exceed the limits.
 *
 * @param checksSignatures makes every replica check every publisher's signature, so that no sender can disown a
 *     message. It is off by default, because it costs each node about 50 microseconds a request. In one run at 25,000
 *     messages a second the brokers took 17.5 cores against 12.1, and the median second's p99 was 131 ms against 38.
 *     Turn it on where a message must be held against its sender. The gain is one of proof, and was not measured. See
 *     journal/tags-in-place-of-signatures.md
 * @param spread over how many groups its partitions go, at most. The default of 1 turns spreading off, because it costs
 *     each of the topic's clients a connection to each group. Raise it for a topic too busy for one group. The gain was
 *     not measured: on paper, four groups carry under three times what one does if the busiest topic of peak.yaml is
 *     not spread. See journal/many-groups.md
 * @param publishers if null, the default: see {@link #accessFor}
 */
public record CreateTopic(
        String name,
        int partitionCount,
        Retention retention,
        boolean checksSignatures,
        int spread,
        @Nullable AppSet publishers,
        AppSet readers)
        implements Change {
    public static final int MAX_PARTITIONS = 10_000;

    static final int TYPE = 1;

    public CreateTopic {
        Names.require(name);
        MalformedException.require(
                partitionCount >= 1 && partitionCount <= MAX_PARTITIONS, "a topic needs 1 to 10,000 partitions");
        MalformedException.require(
                spread >= 1 && spread <= MAX_PARTITIONS, "a topic can spread over 1 to 10,000 groups");
    }

    public CreateTopic(String name, int partitionCount, Retention retention, boolean checksSignatures, int spread) {
        this(name, partitionCount, retention, checksSignatures, spread, null, AppSet.EVERYONE);
    }

    public CreateTopic(
            String name, int partitionCount, Retention retention, boolean checksSignatures, int spread, Access access) {
        this(name, partitionCount, retention, checksSignatures, spread, access.publishers(), access.readers());
    }

    public CreateTopic(String name, int partitionCount, Retention retention, boolean checksSignatures) {
        this(name, partitionCount, retention, checksSignatures, 1);
    }

    public CreateTopic(String name, int partitionCount) {
        this(name, partitionCount, Retention.DEFAULT);
    }

    public CreateTopic(String name, int partitionCount, Retention retention) {
        this(name, partitionCount, retention, false);
    }

    /**
     * Unless the command says who may publish, only the owner's apps may in its namespace, because readers take such a name for
     * that member's word. Anyone may under a common name. The log applies this, so no way of creating a topic can forget it.
     */
    public Access accessFor(String owner) {
        AppSet byDefault = name.startsWith(owner + ".") ? AppSet.of(owner) : AppSet.EVERYONE;
        return new Access(publishers == null ? byDefault : publishers, readers);
    }

    /** Two in one motion could each fit, and not both. */
    @Override
    public String subject() {
        return "a new topic";
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return TopicCreationRules.byMotion(this, catalog);
    }

    public static CreateTopic read(ByteReader in) {
        MalformedException.require(in.u8() == TYPE, "unknown governance command");
        return new CreateTopic(
                in.string(Names.MAX_LENGTH),
                in.u32(),
                Retention.read(in),
                in.bool(),
                in.u16(),
                in.optional(AppSet::read),
                AppSet.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE)
                .string(name)
                .u32(partitionCount)
                .put(retention)
                .bool(checksSignatures)
                .u16(spread)
                .optional(publishers)
                .put(readers);
    }
}
