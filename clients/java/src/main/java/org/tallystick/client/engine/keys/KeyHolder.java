package org.tallystick.client.engine.keys;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Identity;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.MemberSecret;
import org.tallystick.config.SecretTopics;
import org.tallystick.config.grants.GrantJudge;
import org.tallystick.config.grants.KeyChain;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** What one app holds for encrypted topics: its profile's pass or secrets, and the keys that nodes have handed it. */
public final class KeyHolder {
    public static final String NO_PASS =
            "this app's profile lacks a pass for the keys of encrypted topics, which comes with a profile from `tally credential issue`";
    public static final String OUTDATED_PASS =
            "this app's pass is not from an authority key that its member has announced and still uses. Run `tally keys announce`, or issue a new profile";

    public final GrantJudge judge;

    private final Identity identity;
    private final AppId app;
    private @Nullable List<MemberSecret> secrets;

    /** By the name under which each is stored. Empty for a grant of which it has no key. */
    private final Map<Digest, Optional<KeyChain>> chains = new HashMap<>(0);

    public KeyHolder(Identity identity) {
        this.identity = identity;
        app = identity.credential().app();
        judge = new GrantJudge(
                identity.roster(),
                identity.roster().memberName(app.member()),
                identity.keyring().trustedAuthorities());
    }

    /** What the app's profile says of a topic with this name. */
    public Optional<SecretTopics> expectationOf(String topic) {
        return identity.keyring().secretTopics().stream()
                .filter(one -> one.covers(topic, judge.member()))
                .max(Comparator.comparingInt(one -> one.names().equals(topic)
                        ? Integer.MAX_VALUE
                        : one.names().length()));
    }

    public boolean mayOpenSecrets() {
        return identity.keyring().mayOpenSecrets();
    }

    /** Whether it gets its keys from nodes. */
    public boolean hasAPass() {
        return !identity.keyring().pass().isEmpty();
    }

    /** Whether an added group's word that the topic is plain will do. See {@link #rememberAsPlain}. */
    public boolean trustsAddedGroupsOn(TopicLayout topic) {
        return !mayOpenSecrets()
                || identity.keyring().memory().load(nameOf(topic)).isPresent();
    }

    /** A quorum of group 0 has shown that the plain topic exists. Until then an app that can use secrets takes no added group's word for it. */
    public void rememberAsPlain(TopicLayout topic) {
        if (!trustsAddedGroupsOn(topic)) {
            identity.keyring().memory().store(nameOf(topic), new byte[0]);
        }
    }

    private Digest nameOf(TopicLayout topic) {
        return Sha256.hash(
                Sha256.Domain.KEY_MEMORY,
                out -> out.string("plain")
                        .put(judge.exchange())
                        .put(topic.placements().get(0)));
    }

    /** Most apps have none. They are unwrapped on first use, so that an app without encrypted topics pays nothing. */
    public synchronized List<MemberSecret> secrets() {
        if (secrets == null) {
            secrets = identity.keyring().open(judge.exchange(), identity.keys());
        }
        return secrets;
    }

    boolean isListedIn(KeyGrant.Terms grant, Topic topic) {
        return GrantJudge.lists(grant, topic, judge.member(), app.name());
    }

    /** @param then the members when the grant was logged */
    public boolean hasAPassThatCounts(TopicGrants.Members then, TopicGrants.Members now) {
        return judge.honours(identity.keyring().pass(), judge.member(), app, then, now);
    }

    /** As much of the grant's chain as the app has without asking anybody, or null. */
    synchronized @Nullable KeyChain chainOf(KeyGrant.Terms grant, Topic topic) {
        return chains.computeIfAbsent(
                        nameOf(grant, topic),
                        name -> judge.unwrap(grant, topic, secrets()).or(() -> load(name, grant, topic)))
                .orElse(null);
    }

    private Digest nameOf(KeyGrant.Terms grant, Topic topic) {
        byte[] context = judge.wrappingContext(topic, grant.keyId());
        return Sha256.hash(
                Sha256.Domain.KEY_MEMORY,
                out -> out.string("chain").raw(context).put(grant.commitment()));
    }

    /** A damaged file counts as none, so the key is asked for again. */
    private Optional<KeyChain> load(Digest name, KeyGrant.Terms grant, Topic topic) {
        return identity.keyring()
                .memory()
                .load(name)
                .filter(stored -> stored.length == Short.BYTES + KeyGrant.WRAPPED_BYTES)
                .map(ByteReader::new)
                .flatMap(in -> unwrap(in.u16(), in.raw(KeyGrant.WRAPPED_BYTES), grant, topic));
    }

    private Optional<KeyChain> unwrap(int step, byte[] wrapped, KeyGrant.Terms grant, Topic topic) {
        TopicKeyId id = grant.keyId().at(step);
        return KeyWrapping.unwrap(wrapped, identity.keys().agreement(), judge.wrappingContext(topic, id))
                .filter(key -> step <= id.version().lastStep)
                .map(key -> new KeyChain(id, key))
                .filter(chain -> chain.commitment().equals(grant.commitment()));
    }

    /** P5: it is stored before its first use, so that a restart needs no reader's node for what the app has once read. */
    public synchronized void take(ToClient.HandedKey handed, KeyGrant.Terms grant, Topic topic)
            throws InvalidProofException {
        KeyChain held = chainOf(grant, topic);
        if (held == null || handed.step() > held.lastStep()) {
            Optional<KeyChain> chain = unwrap(handed.step(), handed.wrapped(), grant, topic);
            InvalidProofException.check(chain.isPresent(), "it hands out a key that the grant does not state");
            Digest name = nameOf(grant, topic);
            // Another process of the app may have stored a later one meanwhile.
            Optional<KeyChain> stored = load(name, grant, topic).filter(its -> its.lastStep() >= handed.step());
            if (stored.isEmpty()) {
                byte[] file = new ByteWriter()
                        .u16(handed.step())
                        .raw(handed.wrapped())
                        .toArray();
                identity.keyring().memory().store(name, file);
            }
            chains.put(name, stored.or(() -> chain));
        }
    }

    public ToNode askForKey(long id, KeyGrant.Terms grant) {
        return new ToNode.KeyQuery(id, identity.credential(), identity.keyring().pass(), grant.topic(), grant.keyId());
    }

    public ToNode askForFirstGrant(long id, int topic, AppSet readers) {
        return new ToNode.GrantQuery(
                id, identity.credential(), identity.keyring().pass(), topic, readers);
    }
}
