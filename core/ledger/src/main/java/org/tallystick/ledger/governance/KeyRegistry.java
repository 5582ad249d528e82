package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;

/**
 * The public and the wrapped keys of encrypted topics, in the order of the governance log. These rules only keep that order. Which
 * keys to believe is each client's own decision, because no secret may rest on a quorum.
 */
public final class KeyRegistry {
    /** The clients of one process would all check the same few signatures. */
    static final SignatureCache CHECKED = new SignatureCache(1024);

    private final Catalog catalog;

    /** By member, at most one for each of its authority keys. A list is never changed, so a client can keep it. */
    private final Map<String, List<KeyAnnouncement>> announcements = new HashMap<>();

    private final Map<Integer, List<KeyGrant>> grantsByTopic = new HashMap<>();

    KeyRegistry(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Any app may log one of these at a courier's length, as it grows with the number of members. */
    public static boolean mayBeLong(byte[] record) {
        return record.length > 0
                && record.length <= Courier.MAX_COMMAND_BYTES
                && (record[0] == KeyGrant.TYPE || record[0] == KeyAnnouncement.TYPE);
    }

    public List<KeyAnnouncement> announcementsOf(String member) {
        return announcements.getOrDefault(member, List.of());
    }

    /** It goes on changing. */
    public List<KeyGrant> grantsOf(Topic topic) {
        return Collections.unmodifiableList(grantsByTopic.getOrDefault(topic.firstPartition(), List.of()));
    }

    /** It goes by the topic's creation, and not by its first grant, which a recovery can lose while it keeps the messages. */
    public boolean hasSecretOrder(Topic topic) {
        return topic.isEncrypted()
                && catalog.levelAt(catalog.createdAtHeight(topic.firstPartition())) >= FormatLevel.FOURTH;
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
        if (catalog.level() < FormatLevel.SECOND) {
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
        String owner = topic.owner();
        if (catalog.roster().memberNames().indexOf(owner) != app.member()
                || catalog.revocations().heightOf(owner, app) != Revocations.NEVER) {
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
        boolean isNew = terms.number() == 0 && terms.topic() > catalog.recovery() * TopicTable.IDS_PER_RECOVERY;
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
            announcements.put(announcement.key().member(), List.copyOf(own));
        }
        return objection;
    }

    @Nullable
    String add(KeyGrant grant, AppId app) {
        String objection = objectionTo(grant, app);
        if (objection == null) {
            KeyGrant.Terms terms = grant.terms();
            grantsByTopic
                    .computeIfAbsent(terms.topic(), any -> new ArrayList<>(1))
                    .add(grant);
            Topic topic = catalog.topicOf(terms.topic()).orElseThrow();
            if (terms.number() > 0 || !terms.readers().equals(topic.access().readers())) {
                catalog.change(
                        topic.name(), latest -> latest.with(latest.access().with(Right.READ, terms.readers())));
            }
        }
        return objection;
    }
}
