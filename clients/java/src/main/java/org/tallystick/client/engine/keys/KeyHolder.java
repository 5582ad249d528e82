package org.tallystick.client.engine.keys;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Identity;
import org.tallystick.config.MemberSecret;
import org.tallystick.config.SecretTopics;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.MemberKey;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.governance.TopicLayout;

/** One app's secrets, and its judgement of other members' keys. */
public final class KeyHolder {
    private final Identity identity;
    private @Nullable List<MemberSecret> secrets;

    public KeyHolder(Identity identity) {
        this.identity = identity;
    }

    String member() {
        return identity.roster().memberName(identity.credential().app().member());
    }

    Digest exchange() {
        return identity.roster().exchange();
    }

    /** What the app's profile says of a topic with this name. */
    public Optional<SecretTopics> expectationOf(String topic) {
        return identity.keyring().secretTopics().stream()
                .filter(one -> one.covers(topic, member()))
                .max(Comparator.comparingInt(one -> one.names().equals(topic)
                        ? Integer.MAX_VALUE
                        : one.names().length()));
    }

    /** Whether an added group's word that the topic is plain will do. See {@link #rememberAsPlain}. */
    public boolean trustsAddedGroupsOn(TopicLayout topic) {
        return !identity.keyring().mayOpenSecrets()
                || identity.keyring().memory().load(nameOf(topic)).isPresent();
    }

    /** A quorum of group 0 has shown that the plain topic exists. Until then an app that can use secrets takes no added group's word for it. */
    public void rememberAsPlain(TopicLayout topic) {
        if (!trustsAddedGroupsOn(topic)) {
            identity.keyring().memory().store(nameOf(topic), new byte[0]);
        }
    }

    private Digest nameOf(TopicLayout topic) {
        Digest exchange = exchange();
        return Sha256.hash(
                Sha256.Domain.KEY_MEMORY,
                out -> out.string("plain").put(exchange).put(topic.placements().get(0)));
    }

    /** Unwrapped on first use, so that an app without encrypted topics pays nothing. */
    List<MemberSecret> secrets() {
        if (secrets == null) {
            secrets = identity.keyring().open(exchange(), identity.keys());
        }
        return secrets;
    }

    /** The member's keys that no quorum can have put in its name, by how many authority keys it had before each. */
    NavigableMap<Integer, MemberKey> trustedKeysOf(String member, Catalog catalog) {
        List<VerifyingKey> authorities = catalog.roster().seatHistory().authoritiesOf(member);
        List<VerifyingKey> inProfile = identity.roster().seatHistory().authoritiesOf(member);
        int shared = Math.min(authorities.size(), inProfile.size());
        var keys = new TreeMap<Integer, MemberKey>();
        // A quorum could certify a second governance log, in which a later member joined with another key.
        if (authorities.subList(0, shared).equals(inProfile.subList(0, shared))) {
            for (KeyAnnouncement one : catalog.keys().announcementsOf(member)) {
                if (one.isTrusted(catalog.roster(), identity.keyring().trustedAuthorities())) {
                    keys.put(authorities.indexOf(one.key().authority()), one.key());
                }
            }
        }
        return keys;
    }

    /** In a second governance log, which a quorum could certify, the same ID may be that of another name or owner. */
    static Encodable identityOf(Topic topic) {
        return out -> out.string(topic.name()).string(topic.owner()).u32(topic.firstPartition());
    }

    /** Binds a wrapped key to its topic, so that another owner cannot hand it out as its own. */
    byte[] wrappingContext(Topic topic, TopicKeyId id) {
        return new ByteWriter().put(exchange()).put(identityOf(topic)).put(id).toArray();
    }
}
