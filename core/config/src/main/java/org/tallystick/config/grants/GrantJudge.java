package org.tallystick.config.grants;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.MemberSecret;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.KeyPass;
import org.tallystick.ledger.governance.MemberKey;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;

/**
 * What one member's app or node believes of the keys in the governance log. No secret rests on a quorum, which writes that log.
 *
 * @param roster the one that it was given
 * @param trustedAuthorities authority keys that are known, by other means than a quorum's word, to be their members' own
 */
public record GrantJudge(Roster roster, String member, Set<Member> trustedAuthorities) {
    public Digest exchange() {
        return roster.exchange();
    }

    /** That member's keys that no quorum can have put in its name, by how many authority keys it had before each. */
    NavigableMap<Integer, MemberKey> trustedKeysOf(String holder, TopicGrants.Members members) {
        List<VerifyingKey> authorities = members.roster().seatHistory().authoritiesOf(holder);
        List<VerifyingKey> given = roster.seatHistory().authoritiesOf(holder);
        int shared = Math.min(authorities.size(), given.size());
        var keys = new TreeMap<Integer, MemberKey>();
        // A quorum could certify a second governance log, in which a later member joined with another key.
        if (authorities.subList(0, shared).equals(given.subList(0, shared))) {
            for (KeyAnnouncement one : members.announcementsOf(holder)) {
                if (one.isTrusted(members.roster(), trustedAuthorities)) {
                    keys.put(authorities.indexOf(one.key().authority()), one.key());
                }
            }
        }
        return keys;
    }

    /** Those that the owner has signed, newest first. */
    public List<TopicGrants.Grant> trustedGrants(TopicGrants view) {
        Topic topic = view.topic();
        NavigableMap<Integer, MemberKey> ownerKeys = trustedKeysOf(topic.creator(), view.members());
        var trusted = new ArrayList<TopicGrants.Grant>(1);
        for (TopicGrants.Grant grant : view.grants()) {
            TopicKeyId id = grant.terms().keyId();
            int generation = id.series().generation();
            MemberKey signer = ownerKeys.get(generation);
            boolean isOfItsLevel = id.version() == TopicKeyId.Version.SINGLE
                    || (id.step() == 0
                            && LevelRule.CHAINED_KEYS.holdsAt(grant.before().level()));
            if (isOfItsLevel && signer != null && grant.signed().isSignedBy(signer, exchange(), topic.name())) {
                trusted.add(0, grant);
                // The owner may have left its earlier keys because they were stolen.
                ownerKeys.headMap(generation).clear();
            }
        }
        return trusted;
    }

    /** The owner's apps all count, unless the list names single ones. The topic's publishers do not, since a quorum chooses those. */
    public static boolean lists(KeyGrant.Terms grant, Topic topic, String holder, String app) {
        AppSet readers = grant.readers();
        return grant.holders().contains(holder)
                && (readers.includes(holder, app)
                        || (holder.equals(topic.creator()) && readers.members().noneMatch(holder::equals)));
    }

    /**
     * Whether a trusted authority key of the app's member has signed the pass. It must not be one that the member had left by then, since
     * that may have been stolen.
     *
     * @param then the members when the grant was logged
     */
    public boolean honours(KeyPass pass, String holder, AppId app, TopicGrants.Members then, TopicGrants.Members now) {
        List<KeyAnnouncement> announced = then.announcementsOf(holder);
        int oldest = announced.isEmpty()
                ? 0
                : now.roster()
                        .seatHistory()
                        .authoritiesOf(holder)
                        .indexOf(announced.get(announced.size() - 1).key().authority());
        List<VerifyingKey> authorities = trustedKeysOf(holder, now).tailMap(oldest).values().stream()
                .map(MemberKey::authority)
                .toList();
        return pass.isSignedByOneOf(authorities, exchange(), app);
    }

    /** The grant's whole chain, if it is wrapped for one of these secrets of this member. */
    public Optional<KeyChain> unwrap(KeyGrant.Terms grant, Topic topic, List<MemberSecret> secrets) {
        byte[] context = wrappingContext(topic, grant.keyId());
        return grant.wrappedKeys().stream()
                .filter(one -> one.member().equals(member))
                .limit(1)
                .flatMap(own -> secrets.stream()
                        .flatMap(secret -> KeyWrapping.unwrap(own.wrapped(), secret.wrapping(), context).stream()))
                .map(key -> KeyChain.whole(grant.keyId(), key))
                .filter(chain -> chain.commitment().equals(grant.commitment()))
                .findFirst();
    }

    /** In a second governance log, which a quorum could certify, the same ID may be that of another name or owner. */
    static Encodable identityOf(Topic topic) {
        return out -> out.string(topic.name()).string(topic.creator()).u32(topic.firstPartition());
    }

    /** Binds a wrapped key to its topic, so that another owner cannot hand it out as its own. */
    public byte[] wrappingContext(Topic topic, TopicKeyId id) {
        return new ByteWriter().put(exchange()).put(identityOf(topic)).put(id).toArray();
    }
}
