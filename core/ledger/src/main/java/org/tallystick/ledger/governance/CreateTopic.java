package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Names;
import org.tallystick.ledger.roster.Roster;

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
 * @param publishers if null, the client that sends the command lists the owner's apps: see {@link #ownedBy}
 * @param readers likewise
 * @param isCompacted a mark for Kafka's tools that the last record of each key is what counts. Nodes keep the others too
 * @param isEncrypted whether clients seal its records, under keys that its owner hands out in a {@link KeyGrant}. It is off by default,
 *     because a member that loses its authority key then loses the messages too. Turn it on if other members must not read them. See
 *     journal/encrypted-topics.md
 * @param groups those that take its partitions in turn. If there are none, those with the fewest partitions do
 */
public record CreateTopic(
        String name,
        int partitionCount,
        Retention retention,
        boolean checksSignatures,
        int spread,
        @Nullable AppSet publishers,
        @Nullable AppSet readers,
        boolean isCompacted,
        boolean isEncrypted,
        List<Integer> groups)
        implements Change {
    public static final int MAX_PARTITIONS = 10_000;

    static final int TYPE = 1;
    static final String SUBJECT = "new partitions";

    private static final int CHECKS_SIGNATURES = 1;
    private static final int COMPACTED = 2;
    private static final int ENCRYPTED = 4;
    private static final int NAMES_GROUPS = 8;

    public CreateTopic {
        Names.require(name);
        MalformedException.require(
                partitionCount >= 1 && partitionCount <= MAX_PARTITIONS, "a topic needs 1 to 10,000 partitions");
        MalformedException.require(
                spread >= 1 && spread <= MAX_PARTITIONS, "a topic can spread over 1 to 10,000 groups");
        groups = NamedGroups.require(groups);
        MalformedException.require(groups.size() <= partitionCount, "a topic needs a partition for each of its groups");
        MalformedException.require(
                groups.isEmpty() || groups.size() == spread, "a topic spreads over just the groups that it names");
    }

    public CreateTopic(
            String name,
            int partitionCount,
            Retention retention,
            boolean checksSignatures,
            int spread,
            @Nullable AppSet publishers,
            @Nullable AppSet readers,
            boolean isCompacted,
            boolean isEncrypted) {
        this(
                name,
                partitionCount,
                retention,
                checksSignatures,
                spread,
                publishers,
                readers,
                isCompacted,
                isEncrypted,
                List.of());
    }

    public CreateTopic(
            String name,
            int partitionCount,
            Retention retention,
            boolean checksSignatures,
            int spread,
            @Nullable AppSet publishers,
            @Nullable AppSet readers) {
        this(name, partitionCount, retention, checksSignatures, spread, publishers, readers, false, false);
    }

    public CreateTopic(String name, int partitionCount, Retention retention, boolean checksSignatures, int spread) {
        this(name, partitionCount, retention, checksSignatures, spread, null, null);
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

    /** The same topic, for these publishers and readers. Widening either list later takes a quorum. */
    public CreateTopic with(Access access) {
        return new CreateTopic(
                name,
                partitionCount,
                retention,
                checksSignatures,
                spread,
                access.publishers(),
                access.readers(),
                isCompacted,
                isEncrypted,
                groups);
    }

    /** The same topic, whose messages only its owner and its readers' members can open. */
    public CreateTopic encrypted() {
        return new CreateTopic(
                name,
                partitionCount,
                retention,
                checksSignatures,
                spread,
                publishers,
                readers,
                isCompacted,
                true,
                groups);
    }

    /** The same topic, whose partitions go to these groups in turn. */
    public CreateTopic inGroups(List<Integer> named) {
        return new CreateTopic(
                name,
                partitionCount,
                retention,
                checksSignatures,
                named.size(),
                publishers,
                readers,
                isCompacted,
                isEncrypted,
                named);
    }

    /** As a client sends it: each list that was left out has the owner's apps alone. */
    public CreateTopic ownedBy(String owner) {
        AppSet own = AppSet.of(owner);
        return with(new Access(Objects.requireNonNullElse(publishers, own), Objects.requireNonNullElse(readers, own)));
    }

    /** The changes of a motion as a client signs them, with a new topic {@linkplain #ownedBy owned by} its namespace's member. */
    public static List<Change> withOwners(List<Change> changes, Roster roster) {
        return changes.stream()
                .map(change -> change instanceof CreateTopic command
                        ? TopicCreationRules.namespaceOf(command.name, roster)
                                .map(command::ownedBy)
                                .orElse(command)
                        : change)
                .toList();
    }

    /** The lists that a logged command gives its topic. Clients of level 1 left the publishers out, and their topics keep what that meant. */
    Access accessFor(String owner) {
        AppSet unstated = name.startsWith(owner + ".") ? AppSet.of(owner) : AppSet.EVERYONE;
        return new Access(Objects.requireNonNullElse(publishers, unstated), loggedReaders());
    }

    /** The log has no way to leave the readers out, so a command that no client has completed opens nothing. */
    private AppSet loggedReaders() {
        return Objects.requireNonNullElse(readers, AppSet.NOBODY);
    }

    /** True if this command of that member could have made the topic, perhaps while there were fewer groups to spread it over. */
    public boolean describes(Topic topic, String owner) {
        return topic.owner().equals(owner)
                && topic.partitionCount() == partitionCount
                && topic.retention().equals(retention)
                && topic.checksSignatures() == checksSignatures
                && topic.isCompacted() == isCompacted
                && topic.isEncrypted() == isEncrypted
                && topic.groups().size() <= spread
                && (groups.isEmpty() || groups.equals(topic.groups()))
                && topic.access().equals(accessFor(owner));
    }

    /** Two in one motion could each fit, and not both. */
    @Override
    public String subject() {
        return SUBJECT;
    }

    @Override
    public int level() {
        return isCompacted || isEncrypted || !groups.isEmpty() ? FormatLevel.SECOND : retention.level();
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return TopicCreationRules.byMotion(this, catalog);
    }

    public static CreateTopic read(ByteReader in) {
        MalformedException.require(in.u8() == TYPE, "unknown governance command");
        String name = in.string(Names.MAX_LENGTH);
        int partitionCount = in.u32();
        Retention retention = Retention.read(in);
        int flags = in.u8();
        MalformedException.require(
                flags <= (CHECKS_SIGNATURES | COMPACTED | ENCRYPTED | NAMES_GROUPS), "a topic has an unknown flag");
        var command = new CreateTopic(
                name,
                partitionCount,
                retention,
                (flags & CHECKS_SIGNATURES) != 0,
                in.u16(),
                in.optional(AppSet::read),
                AppSet.read(in),
                (flags & COMPACTED) != 0,
                (flags & ENCRYPTED) != 0,
                flags >= NAMES_GROUPS ? NamedGroups.read(in) : List.of());
        MalformedException.require(
                flags < NAMES_GROUPS || !command.groups.isEmpty(), "a topic's list of groups is empty");
        return command;
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE)
                .string(name)
                .u32(partitionCount)
                .put(retention)
                .u8((checksSignatures ? CHECKS_SIGNATURES : 0)
                        | (isCompacted ? COMPACTED : 0)
                        | (isEncrypted ? ENCRYPTED : 0)
                        | (groups.isEmpty() ? 0 : NAMES_GROUPS))
                .u16(spread)
                .optional(publishers)
                .put(loggedReaders());
        if (!groups.isEmpty()) {
            NamedGroups.write(groups, out);
        }
    }
}
