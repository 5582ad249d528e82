package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatHistory;

/**
 * The public and the wrapped keys of encrypted topics, in the order of the governance log. These rules only keep that order. Which
 * keys to believe is each client's own decision, because no secret may rest on a quorum.
 */
public final class KeyRegistry {
    /** The clients of one process would all check the same few signatures. */
    static final SignatureCache CHECKED = new SignatureCache(1024);

    private final Catalog catalog;

    /** @param grants the last one's step is not up to date */
    private record Entry(Topic topic, boolean hasSecretOrder, List<TopicGrants.Grant> grants) {}

    /** By its first partition, each encrypted topic that has been placed. */
    private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();

    /** The members that have an ending in the batch that is being applied. */
    private final Set<String> ending = new HashSet<>(0);

    /** Replaced before any entry that rests on it. */
    private volatile TopicGrants.Members members;

    KeyRegistry(Catalog catalog, Roster founding) {
        this.catalog = catalog;
        members = new TopicGrants.Members(founding, 0, FormatLevel.LATEST, Map.of(), Map.of());
    }

    /** Any app may log one of these at a courier's length, as it grows with the number of members. */
    public static boolean mayBeLong(byte[] record) {
        return record.length > 0
                && record.length <= Courier.MAX_COMMAND_BYTES
                && (record[0] == KeyGrant.TYPE || record[0] == KeyAnnouncement.TYPE);
    }

    public List<KeyAnnouncement> announcementsOf(String member) {
        return members.announcementsOf(member);
    }

    public List<KeyGrant> grantsOf(Topic topic) {
        return viewOf(topic).grants().stream().map(TopicGrants.Grant::signed).toList();
    }

    /** Any thread may call this, and the next three. */
    public TopicGrants.Members members() {
        return members;
    }

    /** Empty unless that is the first partition of an encrypted topic. */
    public Optional<TopicGrants> viewOf(int topic) {
        return Optional.ofNullable(entries.get(topic)).map(entry -> viewOf(entry.topic, entry));
    }

    /** A topic that this log lacks has no grants. */
    public TopicGrants viewOf(Topic topic) {
        Entry entry = entries.get(topic.firstPartition());
        return viewOf(topic, entry == null ? new Entry(topic, topic.isEncrypted(), List.of()) : entry);
    }

    /** A revocation shows here before any view shows its step. So whoever takes the view first gives no revoked app a later key. */
    public boolean isRevoked(String member, AppId app) {
        return catalog.revocations().heightOf(member, app) != Revocations.NEVER;
    }

    private TopicGrants viewOf(Topic topic, Entry entry) {
        TopicGrants.Members now = members;
        var grants = new ArrayList<>(entry.grants);
        if (!grants.isEmpty()) {
            grants.add(grants.remove(grants.size() - 1).asOf(now));
        }
        return new TopicGrants(topic, entry.hasSecretOrder, now, List.copyOf(grants));
    }

    /** Call it when the catalog's roster, recovery or level may have changed. */
    void follow() {
        if (!members.roster().equals(catalog.roster())
                || members.recovery() != catalog.recovery()
                || members.level() != catalog.level()) {
            publish(members.announcements(), members.endings());
        }
    }

    private void publish(Map<String, List<KeyAnnouncement>> announcements, Map<String, Long> endings) {
        members =
                new TopicGrants.Members(catalog.roster(), catalog.recovery(), catalog.level(), announcements, endings);
    }

    private static <T> Map<String, T> with(Map<String, T> map, String member, T value) {
        var changed = new HashMap<>(map);
        changed.put(member, value);
        return Map.copyOf(changed);
    }

    void onPlaced(Placement placement) {
        if (placement.isEncrypted() && placement.firstIndex() == 0) {
            Topic topic = catalog.topicOf(placement.firstPartition()).orElseThrow();
            int level = catalog.levelAt(catalog.createdAtHeight(topic.firstPartition()));
            entries.putIfAbsent(
                    topic.firstPartition(),
                    new Entry(topic, LevelRule.SECRET_ORDER_OF_PARTITIONS.holdsAt(level), List.of()));
        }
    }

    /** Some credential of the member has ended, so each chain that its apps may hold goes on to its next key. */
    void onEnding(String member) {
        ending.add(member);
    }

    /** One batch takes one step, and only now. An app that it revokes last could otherwise be handed that step's key. */
    void endBatch() {
        for (String member : ending) {
            Map<String, Long> endings = members.endings();
            publish(members.announcements(), with(endings, member, endings.getOrDefault(member, 0L) + 1));
        }
        ending.clear();
        follow();
    }

    /**
     * Whether an app of the member may keep the topic's present key whatever is revoked. That is so for a grant from before level 4, and
     * for one that is wrapped for the secret of an authority key from then, which profiles used to hold.
     */
    public boolean outlastsRevocations(Topic topic, String member) {
        List<TopicGrants.Grant> grants = viewOf(topic).grants();
        TopicGrants.Grant last = grants.isEmpty() ? null : grants.get(grants.size() - 1);
        return last != null
                && last.terms().holders().contains(member)
                && (last.terms().keyId().version() == TopicKeyId.Version.SINGLE
                        || isOld(last.before().announcementsOf(member)));
    }

    /** The names of the encrypted topics whose last grant is wrapped for the member, in order. */
    public List<String> topicsWithAKeyAt(String member) {
        return entries.values().stream()
                .filter(entry -> !entry.grants.isEmpty()
                        && entry.grants
                                .get(entry.grants.size() - 1)
                                .terms()
                                .holders()
                                .contains(member))
                .map(entry -> entry.topic.name())
                .filter(name -> catalog.topic(name).isPresent())
                .sorted()
                .toList();
    }

    /** Whether the member's next grants too will be wrapped for a secret that profiles used to hold. */
    public boolean hasAnOldSecret(String member) {
        return isOld(announcementsOf(member));
    }

    /** Whether the last of a present member's announcements is of an authority key from before level 4. */
    private boolean isOld(List<KeyAnnouncement> announced) {
        if (announced.isEmpty()) {
            return false;
        }
        MemberKey key = announced.get(announced.size() - 1).key();
        SeatHistory seats = catalog.roster().seatHistory();
        int epoch = seats.firstEpochOf(catalog.roster().memberNames().indexOf(key.member()), key.authority());
        return !LevelRule.CHAINED_KEYS.holdsAt(catalog.levelAt(seats.startOf(epoch)));
    }

    /** True if the log has this key, signed by all these authority keys. */
    public boolean holds(KeyAnnouncement announcement) {
        return earlierThan(announcement)
                .filter(known -> known.key().equals(announcement.key())
                        && known.signers().containsAll(announcement.signers()))
                .isPresent();
    }

    private Optional<KeyAnnouncement> earlierThan(KeyAnnouncement next) {
        return announcementsOf(next.key().member()).stream()
                .filter(known -> known.key().authority().equals(next.key().authority()))
                .findFirst();
    }

    public @Nullable String objectionTo(KeyAnnouncement announcement) {
        MemberKey key = announcement.key();
        Roster roster = catalog.roster();
        if (!catalog.has(LevelRule.ENCRYPTED_TOPICS)) {
            return "the exchange has yet to reach level 2 of the formats";
        }
        if (holds(announcement)) {
            return "the key has been announced already";
        }
        List<VerifyingKey> signers = announcement.signers();
        if (earlierThan(announcement)
                .filter(known -> !known.key().equals(key) || !signers.containsAll(known.signers()))
                .isPresent()) {
            return "an authority key has one encryption key, and announcing that again can only add signatures";
        }
        boolean isSigned = roster.members().contains(new Member(key.member(), key.authority()))
                && signers.contains(key.authority())
                && Set.copyOf(signers).size() == signers.size()
                && roster.seatHistory().authoritiesOf(key.member()).containsAll(signers)
                && signers.stream().allMatch(signer -> announcement.isSignedBy(signer, roster.exchange()));
        return isSigned
                ? null
                : "it must be signed by the present authority key of " + key.member()
                        + ", and otherwise only by its earlier ones";
    }

    public @Nullable String objectionTo(KeyGrant grant, AppId app) {
        KeyGrant.Terms terms = grant.terms();
        Topic topic = catalog.topicOf(terms.topic()).orElse(null);
        if (topic == null
                || topic.firstPartition() != terms.topic()
                || !topic.isEncrypted()
                || topic.isDeleted()
                || !catalog.topicTable().isPlaced(topic)) {
            return "there is no such encrypted topic";
        }
        String owner = topic.creator();
        if (catalog.roster().memberNames().indexOf(owner) != app.member() || isRevoked(owner, app)) {
            return "only " + owner + " hands out the keys of its topic";
        }
        if (terms.readers().isEveryone()
                || !terms.readers().members().allMatch(catalog.roster().memberNames()::contains)) {
            return "the readers must be members, listed by name";
        }
        if (terms.number() != grantsOf(topic).size() || terms.keyId().series().recovery() != catalog.recovery()) {
            return "the topic's keys were being changed just then";
        }
        // A recovery may have lost every grant, and an app that creates its topic at each start
        // would then bring removed readers back.
        boolean isNew = terms.number() == 0 && members.isSinceTheLastRecovery(terms.topic());
        boolean completesCreation = isNew
                && terms.readers().equals(topic.access().readers())
                && catalog.rules().creatorsOf(owner).includes(owner, app.name());
        return completesCreation || Courier.is(app)
                ? null
                : "stating the readers takes the authority key of " + owner + ", and `tally topic readers`";
    }

    @Nullable
    String add(KeyAnnouncement announcement) {
        String objection = objectionTo(announcement);
        if (objection == null) {
            var own = new ArrayList<>(announcementsOf(announcement.key().member()));
            earlierThan(announcement).ifPresent(own::remove);
            own.add(announcement);
            publish(with(members.announcements(), announcement.key().member(), List.copyOf(own)), members.endings());
        }
        return objection;
    }

    @Nullable
    String add(KeyGrant grant, AppId app) {
        String objection = objectionTo(grant, app);
        if (objection == null) {
            KeyGrant.Terms terms = grant.terms();
            Topic topic = catalog.topicOf(terms.topic()).orElseThrow();
            TopicGrants before = viewOf(topic);
            var grants = new ArrayList<>(before.grants());
            grants.add(new TopicGrants.Grant(grant, before.members(), 0));
            entries.put(terms.topic(), new Entry(topic, before.hasSecretOrder(), List.copyOf(grants)));
            if (terms.number() > 0 || !terms.readers().equals(topic.access().readers())) {
                catalog.change(
                        topic.name(), latest -> latest.with(latest.access().with(Right.READ, terms.readers())));
            }
        }
        return objection;
    }
}
