package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Names;

/**
 * What guests may do, at each height of the governance log. A grant counts only while the guest's member has that right itself, and in another
 * member's topic only while its owner allows guests. The catalog's thread adds to it, and any thread may call {@link #allows}, {@link #topicsOf} and
 * {@link #revocationsOf}.
 */
public final class GuestRights {
    /** It bounds the work of a {@link GuestExcerpt} (P9). */
    public static final int MAX_TOPICS_OF_A_GUEST = 256;

    /** Off until its first height. Every replayer keeps one for each grant for ever, so it must be small (P9). */
    private record Switch(
            long sinceHeight, boolean isOn, @Nullable Switch earlier) {
        static boolean isOn(@Nullable Switch newest, long height) {
            Switch then = newest;
            while (then != null && then.sinceHeight > height) {
                then = then.earlier;
            }
            return then != null && then.isOn;
        }
    }

    private record Grants(
            @Nullable Switch publishing, @Nullable Switch reading) {
        static final Grants NONE = new Grants(null, null);

        @Nullable
        Switch of(Right right) {
            return right == Right.PUBLISH ? publishing : reading;
        }

        Grants after(SetGuestRight change, long height) {
            var next = new Switch(height, change.isGranted(), of(change.right()));
            return change.right() == Right.PUBLISH ? new Grants(next, reading) : new Grants(publishing, next);
        }

        boolean areAnyAt(long height) {
            return Switch.isOn(publishing, height) || Switch.isOn(reading, height);
        }
    }

    /** @param sinceHeight that of its first grant */
    private record Guest(
            String member,
            String app,
            long sinceHeight,
            List<String> registers,
            Map<String, Grants> byTopic,
            Queue<GuestExcerpt.Revocation> revocations) {
        Stream<String> grantedAt(long height) {
            return byTopic.entrySet().stream()
                    .filter(entry -> entry.getValue().areAnyAt(height))
                    .map(Map.Entry::getKey);
        }
    }

    private final Catalog catalog;

    // All are keyed by text, which a hash table bears even if a liar makes it collide.
    private final Map<String, Guest> byName = new ConcurrentHashMap<>();
    private final Map<String, Switch> allowedByTopic = new ConcurrentHashMap<>();

    /** Those to which the motion that is being enacted grants something. */
    private final List<Guest> justGranted = new ArrayList<>(0);

    GuestRights(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Advice for a guest that lacks a right. */
    public static String howToGet(String member) {
        return "Only " + member + " can grant that, with `tally grant`.";
    }

    private static String nameOf(String member, String app) {
        return member + "/" + app;
    }

    /** Whether the guest had the right at that height, if it was neither revoked nor expired. */
    public boolean allows(String member, String app, TopicHistory history, Right right, long height) {
        Guest guest = byName.get(nameOf(member, app));
        Topic topic = history.at(height);
        if (guest == null
                || guest.sinceHeight > height
                || !topic.access().of(right).includesAnAppOf(member)) {
            return false;
        }
        Grants grants = guest.byTopic.get(topic.name());
        return guest.registers.contains(topic.name())
                ? topic.owner().equals(member)
                : grants != null && Switch.isOn(grants.of(right), height) && admitsGuestsOf(member, topic, height);
    }

    /** The same for a guest's slice. The governance log has no topic, so no guest writes there. */
    public boolean mayLog(Slice slice, String member, long height) {
        AppId app = slice.publisher().app();
        return LevelRule.isKnownAt(catalog.levelAt(height), app)
                && catalog.historyOf(slice.partition())
                        .filter(topic -> allows(member, app.name(), topic, Right.PUBLISH, height))
                        .isPresent();
    }

    /** The topics of which {@link #allows} may be true, sorted. */
    public List<String> topicsOf(String member, String app, long height) {
        Guest guest = byName.get(nameOf(member, app));
        return guest == null || guest.sinceHeight > height
                ? List.of()
                : Stream.concat(guest.registers.stream(), guest.grantedAt(height))
                        .sorted()
                        .toList();
    }

    /** Those since its first grant. A key that was revoked before has saved no position. */
    public List<GuestExcerpt.Revocation> revocationsOf(String member, String app, long height) {
        Guest guest = byName.get(nameOf(member, app));
        return guest == null
                ? List.of()
                : guest.revocations.stream()
                        .filter(one -> one.height() <= height)
                        .toList();
    }

    /** All that is granted now, whether or not it counts. */
    public Stream<SetGuestRight> grants() {
        return new TreeMap<>(byName)
                .values().stream()
                        .flatMap(guest ->
                                guest.grantedAt(Long.MAX_VALUE).sorted().flatMap(topic -> grantsIn(topic, guest)));
    }

    /** The grants that count for nothing, and would count again if the topic were their member's. */
    List<SetGuestRight> revivedByPassing(String topic, String heir) {
        return areAllowedIn(topic, Long.MAX_VALUE)
                ? List.of()
                : new TreeMap<>(byName)
                        .values().stream()
                                .filter(guest -> guest.member.equals(heir))
                                .flatMap(guest -> grantsIn(topic, guest))
                                .toList();
    }

    private Stream<SetGuestRight> grantsIn(String topic, Guest guest) {
        return Stream.of(Right.values())
                .filter(right -> isGranted(guest.member, guest.app, topic, right))
                .map(right -> new SetGuestRight(guest.member, guest.app, topic, right, true));
    }

    /** Whether its owner allowed other members' guests there. */
    public boolean areAllowedIn(String topic, long height) {
        return Switch.isOn(allowedByTopic.get(topic), height);
    }

    boolean admitsGuestsOf(String member, Topic topic, long height) {
        return topic.owner().equals(member) || areAllowedIn(topic.name(), height);
    }

    boolean isGranted(String member, String app, String topic, Right right) {
        Guest guest = byName.get(nameOf(member, app));
        Grants grants = guest == null ? null : guest.byTopic.get(topic);
        return grants != null && Switch.isOn(grants.of(right), Long.MAX_VALUE);
    }

    /** Why the guest cannot have one more topic, or its member not the two for the guest's registers. Null if there is room. */
    @Nullable
    String objectionToRoomFor(SetGuestRight grant) {
        Guest guest = byName.get(nameOf(grant.member(), grant.app()));
        // The changes of one motion are judged apart, so this leaves room for all of them.
        int most = MAX_TOPICS_OF_A_GUEST - Motion.MAX_CHANGES;
        if (guest != null
                && guest.grantedAt(Long.MAX_VALUE)
                                .filter(topic -> !topic.equals(grant.topic()))
                                .count()
                        >= most) {
            return "the guest has rights in " + most + " topics already";
        }
        List<String> missing = missingAmong(TopicCreationRules.registersOfGuest(grant.member(), grant.app()));
        if (!missing.stream().allMatch(Names::isValid)) {
            return "the guest's name is too long to be part of a topic's";
        }
        String excess =
                missing.isEmpty() ? null : TopicCreationRules.objectionToMore(missing.size(), grant.member(), catalog);
        return excess == null ? null : "a guest takes two topics for its saved positions, and " + excess;
    }

    private List<String> missingAmong(List<String> topics) {
        return topics.stream()
                .filter(topic -> catalog.everCreated(topic).isEmpty())
                .toList();
    }

    void set(SetGuestRight change) {
        long height = catalog.head().height();
        Guest guest = byName.computeIfAbsent(
                nameOf(change.member(), change.app()),
                any -> new Guest(
                        change.member(),
                        change.app(),
                        height,
                        TopicCreationRules.registersOfGuest(change.member(), change.app()),
                        new ConcurrentHashMap<>(),
                        new ConcurrentLinkedQueue<>()));
        guest.byTopic.put(
                change.topic(),
                guest.byTopic.getOrDefault(change.topic(), Grants.NONE).after(change, height));
        if (change.isGranted()) {
            justGranted.add(guest);
        }
        catalog.revise();
    }

    void set(AllowGuests change) {
        allowedByTopic.put(
                change.topic(),
                new Switch(catalog.head().height(), change.areAllowed(), allowedByTopic.get(change.topic())));
        catalog.revise();
    }

    void add(GuestExcerpt.Revocation revocation) {
        Guest guest = byName.get(
                nameOf(revocation.revoke().member(), revocation.revoke().app()));
        if (guest != null) {
            guest.revocations.add(revocation);
        }
    }

    /**
     * Creates the topics for new guests' registers. Only now, because another change of the motion may have been given the next partition IDs.
     * If that has taken the last room, the guest's next grant makes up for it.
     */
    void endMotion() {
        for (Guest guest : justGranted) {
            for (String topic : missingAmong(guest.registers)) {
                ChangeEffect creation = TopicCreationRules.forGuestRegisters(topic, guest.member, catalog);
                if (creation.ownAffairOf() != null) {
                    creation.carryOut();
                }
            }
        }
        justGranted.clear();
    }
}
