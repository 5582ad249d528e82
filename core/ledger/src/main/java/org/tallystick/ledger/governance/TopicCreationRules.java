package org.tallystick.ledger.governance;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/** Who may create which topic. */
public final class TopicCreationRules {
    private static final String REGISTERS = ".registers";
    private static final String BRIEF_REGISTERS = ".brief-registers";

    private static final String GUESTS = ".guests.";
    private static final int REGISTER_PARTITIONS = 8;
    private static final Retention BRIEF_RETENTION =
            new Retention(Duration.ofMinutes(30).toMillis(), Retention.UNLIMITED);

    /** A running app writes its registers again about once a day, and may learn of a new retention only then. */
    private static final Retention OUTLASTS_A_RENEWAL =
            new Retention(Duration.ofDays(2).toMillis(), Retention.UNLIMITED);

    private TopicCreationRules() {}

    /** The topic in which a member's apps keep their registers. No other member can create it, even before that one has joined. */
    public static String registersOf(String member) {
        return member + REGISTERS;
    }

    /** The same for registers that are written often, and kept briefly. */
    public static String briefRegistersOf(String member) {
        return member + BRIEF_REGISTERS;
    }

    /** What stands for the member in both names. A guest reads what it saves, so it has two topics to itself. */
    public static String registerHolderOf(String member, AppId app) {
        return app.isGuest() ? member + GUESTS + app.name() : member;
    }

    /** The names of those two. */
    static List<String> registersOfGuest(String member, String app) {
        return List.of(registersOf(member + GUESTS + app), briefRegistersOf(member + GUESTS + app));
    }

    /** What creates one of them. Nothing else may have such a name. */
    static ChangeEffect forGuestRegisters(String topic, String member, Catalog catalog) {
        CreateTopic usual = forRegisters(topic, member);
        return forOwner(
                new CreateTopic(topic, 1, usual.retention(), false, 1, usual.accessFor(member)), member, null, catalog);
    }

    /** What creates either of the two on the terms that registers need. */
    public static CreateTopic forRegisters(String topic, String member) {
        AppSet own = AppSet.of(member);
        Retention retention = topic.endsWith(BRIEF_REGISTERS) ? BRIEF_RETENTION : Retention.DEFAULT;
        return new CreateTopic(topic, REGISTER_PARTITIONS, retention, false, 1, new Access(own, own));
    }

    /** Without its registers a member could save no position, so no limit and no list of creators keeps it from having them. */
    private static boolean isAlwaysAllowed(CreateTopic command, String owner, Catalog catalog) {
        return catalog.has(LevelRule.PROTECTED_REGISTERS)
                && Stream.of(registersOf(owner), briefRegistersOf(owner))
                        .anyMatch(topic -> topic.equals(command.name()) && command.equals(forRegisters(topic, owner)));
    }

    private static boolean spoilsRegisters(CreateTopic command, String owner) {
        CreateTopic usual = forRegisters(command.name(), owner);
        return List.of(registersOf(owner), briefRegistersOf(owner)).contains(command.name())
                && (command.isEncrypted()
                        || !command.retention().equals(usual.retention())
                        || !command.accessFor(owner).equals(usual.accessFor(owner)));
    }

    /** Whether the topic is one of those two. */
    public static boolean holdsRegisters(Topic topic) {
        return topic.name().endsWith(REGISTERS) || topic.name().endsWith(BRIEF_REGISTERS);
    }

    /** How far the retention of such a topic can be shortened, without its registers expiring under the apps that use them. */
    static Retention shortestFor(Topic registers) {
        return registers.name().endsWith(BRIEF_REGISTERS) ? BRIEF_RETENTION : OUTLASTS_A_RENEWAL;
    }

    /** The member in whose namespace a name lies: the one with the longest name that is followed there by a dot. */
    public static Optional<String> namespaceOf(String topic, Roster roster) {
        return roster.memberNames().stream()
                .filter(member -> topic.startsWith(member + "."))
                .max(Comparator.comparingInt(String::length));
    }

    /** What comes of the command as an app's own record. An objection says who could grant it. */
    public static ChangeEffect byApp(CreateTopic command, AppId app, Catalog catalog) {
        Roster roster = catalog.roster();
        if (!roster.hasSeat(app.member())) {
            return ChangeEffect.impossible("there is no such member");
        }
        String member = roster.memberName(app.member());
        String namespace = namespaceOf(command.name(), roster).orElse(member);
        if (!namespace.equals(member) && !isRevoked(app, catalog)) {
            return ChangeEffect.impossible("the name is in the namespace of " + namespace
                    + ", which can create it. Names that begin with '" + member + ".' are yours");
        }
        String objection = objectionToCreator(app, catalog);
        if (objection != null && (isRevoked(app, catalog) || !isAlwaysAllowed(command, member, catalog))) {
            return ChangeEffect.impossible(objection);
        }
        ChangeEffect changeEffect = forOwner(command, member, catalog);
        if (changeEffect.objection() == null
                && catalog.has(LevelRule.PROTECTED_REGISTERS)
                && spoilsRegisters(command, member)) {
            return ChangeEffect.impossible(
                    "all of " + member + "'s apps keep their registers there, so it must be for just those,"
                            + " unencrypted, with a retention of "
                            + Amounts.of(forRegisters(command.name(), member).retention())
                            + ". Its authority can propose other terms");
        }
        if (changeEffect.objection() != null || changeEffect.ownAffairOf() != null) {
            return changeEffect;
        }
        Topic topic = catalog.topicTable()
                .place(command, member, catalog.head().height())
                .orElseThrow();
        return ChangeEffect.impossible(excess(command, topic, catalog.topicTable(), catalog) + ", which "
                + MotionEffect.of(List.of(), catalog).whoCanGrant() + " can raise");
    }

    /** Why the member's limits leave no room for so many topics of one partition, or null. */
    static @Nullable String objectionToMore(int topics, String owner, Catalog catalog) {
        TopicTable.Holdings held = catalog.topicTable().heldBy(owner);
        String excess = excess(Limit.TOPICS, held.topics() + topics, owner, catalog);
        return excess != null ? excess : excessOfPartitions(held.partitions() + topics, owner, catalog);
    }

    /** Why the app may make no partitions for its member, or null. */
    static @Nullable String objectionToCreator(AppId app, Catalog catalog) {
        String member = catalog.roster().memberName(app.member());
        if (app.isGuest()) {
            return "a guest makes no topics or partitions. Ask " + member;
        }
        if (isRevoked(app, catalog)) {
            return "the app's credential has been revoked, and only " + member + " can issue another";
        }
        return catalog.rules().creatorsOf(member).includes(member, app.name())
                ? null
                : member + " does not let its app " + app.name() + " create topics, which its authority can change";
    }

    private static boolean isRevoked(AppId app, Catalog catalog) {
        return catalog.revocations().heightOf(catalog.roster().memberName(app.member()), app) != Revocations.NEVER;
    }

    /**
     * Why each would be refused, by name, if the app sent them in this order. Those before it count towards its member's limits and the
     * groups' room.
     */
    public static Map<String, String> objectionsTo(List<CreateTopic> commands, AppId app, Catalog catalog) {
        var objections = new HashMap<String, String>();
        var approved = new HashSet<String>();
        TopicTable counts = catalog.topicTable().copyOfCounts();
        for (CreateTopic command : commands) {
            if (approved.contains(command.name())) {
                continue;
            }
            String objection = byApp(command, app, catalog).objection();
            if (objection == null) {
                String owner = catalog.roster().memberName(app.member());
                Topic topic =
                        counts.place(command, owner, catalog.head().height()).orElse(null);
                objection = topic == null ? noRoomFor(command) : excess(command, topic, counts, catalog);
                if (topic != null && objection == null) {
                    counts.reserve(topic);
                    approved.add(command.name());
                }
            }
            if (objection != null) {
                objections.put(command.name(), objection);
            }
        }
        objections.keySet().removeAll(approved);
        return objections;
    }

    private static String noRoomFor(CreateTopic command) {
        return "no group has room for " + command.partitionCount() + " more partitions";
    }

    static ChangeEffect byMotion(CreateTopic command, Catalog catalog) {
        return namespaceOf(command.name(), catalog.roster())
                .map(owner -> forOwner(command, owner, catalog))
                .orElseGet(() ->
                        ChangeEffect.impossible("a proposed topic's name must begin with its owner's name and a dot"));
    }

    private static ChangeEffect forOwner(CreateTopic command, String owner, Catalog catalog) {
        return forOwner(command, owner, reservationOf(command.name(), owner, catalog), catalog);
    }

    private static ChangeEffect forOwner(
            CreateTopic command, String owner, @Nullable String reservation, Catalog catalog) {
        if (command.level() > catalog.level()) {
            return ChangeEffect.impossible(
                    "the exchange has yet to reach level " + command.level() + " of the formats");
        }
        Topic existing = catalog.everCreated(command.name()).orElse(null);
        if (existing != null) {
            return ChangeEffect.impossible(
                    existing.isDeleted()
                            ? "a topic of that name has been deleted, and the name can never be used again"
                            : "a topic of that name exists");
        }

        if (reservation != null) {
            return ChangeEffect.impossible(reservation);
        }
        String unknownGroup = NamedGroups.objectionTo(command.groups(), catalog);
        if (unknownGroup != null) {
            return ChangeEffect.impossible(unknownGroup);
        }
        Topic topic = catalog.topicTable()
                .place(command, owner, catalog.head().height())
                .orElse(null);
        if (topic == null) {
            return ChangeEffect.impossible(noRoomFor(command));
        }
        Access access = topic.access();
        if (catalog.has(LevelRule.SHARED_TOPICS_NEED_A_LEAST_AGE) && needsLeastAge(command, owner)) {
            return ChangeEffect.impossible(
                    "a topic that other members may publish to needs a least age beside its limit by size,"
                            + " or one member's flood could push the others' messages out at once");
        }
        String terms = command.partitionCount() + " partitions over at most " + command.spread() + " groups, retention "
                + Amounts.of(command.retention()) + ", publishers " + access.publishers() + ", readers "
                + access.readers() + (command.checksSignatures() ? ", all signatures checked" : "")
                + (command.isCompacted() ? ", marked as compacted" : "") + (command.isEncrypted() ? ", encrypted" : "");
        return catalog.withMembers(
                Stream.concat(access.publishers().members(), access.readers().members()),
                () -> ChangeEffect.of(
                        excess(command, topic, catalog.topicTable(), catalog) == null ? owner : null,
                        List.of(new Difference("topic " + command.name(), null, terms)),
                        () -> {
                            catalog.topicTable().add(topic);
                            catalog.publisherRules().onCreated(topic);
                        }));
    }

    /** True if a member other than the owner could publish to it, and nothing would hold its limit by size back. */
    public static boolean needsLeastAge(CreateTopic command, String owner) {
        return command.retention().bytes() < Retention.UNLIMITED
                && command.retention().leastMillis() == 0
                && !command.accessFor(owner).publishers().isWithin(AppSet.of(owner));
    }

    /**
     * Why the name is kept for a member that has yet to join, or null. A proposal shows the newcomer's name to the liars, so it
     * closes that namespace while it is pending. The name of the registers is always kept, as a liar may guess who will join.
     */
    private static @Nullable String reservationOf(String name, String owner, Catalog catalog) {
        for (String ending : List.of(REGISTERS, BRIEF_REGISTERS)) {
            if (name.endsWith(ending)) {
                return name.equals(owner + ending)
                        ? null
                        : "a name that ends in '" + ending + "' is kept for the member whose name comes before that";
            }
        }
        boolean isStrict = catalog.has(LevelRule.LOOKALIKE_NAMES_ARE_CLOSED);
        String namespace = namespaceOf(name, catalog.roster()).orElse("");
        for (String member : catalog.roster().memberNames()) {
            // Such a name says whose it is, and Kafka Streams gives its topics no other kind.
            boolean isOwn = member.equals(owner) && name.startsWith(owner + "-");
            // The longer name counts, as it does among namespaces, or a member 'port' would close that of 'port-north'.
            if (isStrict && !isOwn && member.length() > namespace.length() && resemblesNamespaceOf(member, name)) {
                return "the name could be mistaken for one in the namespace of " + member
                        + ", whose names begin with exactly '" + member + ".'";
            }
        }
        // A proposal takes one signature, so it must not close any part of a present member's namespace.
        if (!namespace.isEmpty()) {
            return null;
        }
        return catalog.decisions()
                .pendingChanges()
                .filter(change -> !change.vacates())
                .map(change -> change.holder().name())
                .filter(holder -> !catalog.has(LevelRule.PENDING_KEYS_CLOSE_NO_NAMES)
                        || !catalog.roster().memberNames().contains(holder))
                .filter(newcomer -> isStrict ? resemblesNamespaceOf(newcomer, name) : name.startsWith(newcomer + "."))
                .findFirst()
                .map(newcomer -> "the name is in the namespace of " + newcomer + ", whose admission has been proposed")
                .orElse(null);
    }

    private static boolean resemblesNamespaceOf(String member, String name) {
        return folded(name).startsWith(folded(member) + ".");
    }

    private static String folded(String name) {
        return name.toLowerCase(Locale.ROOT).replace('_', '.').replace('-', '.');
    }

    /** The limit that the topic would break, or null. */
    private static @Nullable String excess(CreateTopic command, Topic topic, TopicTable counts, Catalog catalog) {
        String owner = topic.owner();
        if (isAlwaysAllowed(command, owner, catalog)) {
            return null;
        }
        TopicTable.Holdings after = counts.heldBy(owner).plusTopic(topic.isCommon());
        return Stream.of(
                        excess(Limit.TOPICS, after.topics(), owner, catalog),
                        excess(Limit.COMMON_TOPICS, topic.isCommon() ? after.commonTopics() : 0, owner, catalog),
                        excessOfPartitions(after.partitions() + topic.partitionCount(), owner, catalog),
                        excess(Limit.RETENTION, topic.retention().millis(), owner, catalog),
                        command.groups().isEmpty()
                                ? null
                                : NamedGroups.excess(topic.lastPlacement(), owner, counts, catalog))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** The same for a member that would have so many partitions in all. */
    static @Nullable String excessOfPartitions(long partitions, String owner, Catalog catalog) {
        // P9: all groups draw on the same IDs, so beyond this many the shares would add up to more than there are.
        int groups = Math.min(
                catalog.roster().groups().size(), TopicTable.IDS_PER_RECOVERY / Catalog.MAX_PARTITIONS_PER_GROUP);
        String excess = excess(Limit.PARTITIONS, (partitions + groups - 1) / groups, owner, catalog);
        return excess == null ? null : excess + " (those of deleted topics count)";
    }

    private static @Nullable String excess(Limit limit, long wanted, String owner, Catalog catalog) {
        long allowed = catalog.rules().limit(limit, owner);
        return wanted <= allowed
                ? null
                : owner + " would exceed its limit '" + limit.label() + "' of " + limit.describe(allowed);
    }
}
