package org.tallystick.simulator.invariant;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.config.KeyWrapping;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** Opens the records of a run's encrypted topic from its owner's authority key, by docs/reference/encryption.md and without any grant. */
public final class SecretsAudit {
    /** After this long, a removal holds. */
    public static final long REMOVAL_MICROS = 120 * World.SECOND;

    private final World world;
    private final Set<TopicKeyId> usedKeys = new HashSet<>();
    private final Map<TopicKeyId, Long> retiredAtMicros = new HashMap<>();
    private final Map<TopicKeyId, byte[]> topicKeys = new HashMap<>();
    private byte[] ownersSecret = {};
    private int recovery;
    private Runnable onOutdatedKeys = () -> {};

    SecretsAudit(World world) {
        this.world = world;
    }

    public void expectKeysOf(Digest exchange, SigningKey owner) {
        ownersSecret = KeyWrapping.derive(owner.seed(), "member-secret", exchange);
    }

    public boolean isInUse() {
        return ownersSecret.length > 0;
    }

    /** Keys are outdated once the governance log states a recovery, which is before the last member has enacted it. */
    void onCertified(Batch batch) {
        Checkpoint checkpoint = batch.checkpoint();
        if (batch.partition() == Catalog.GOVERNANCE_PARTITION
                && checkpoint != null
                && checkpoint.recovery() > recovery) {
            recovery = checkpoint.recovery();
            onOutdatedKeys.run();
        }
    }

    public void whenKeysAreOutdated(Runnable owner) {
        onOutdatedKeys = owner;
    }

    public boolean hasSeenARecovery() {
        return recovery > 0;
    }

    /** Call it before a change of the readers or a revocation by one of them, and run the result once that has succeeded. */
    public Runnable prepareToRetireKeys() {
        Set<TopicKeyId> earlier = Set.copyOf(usedKeys);
        return () -> earlier.forEach(key -> retiredAtMicros.putIfAbsent(key, world.nowMicros()));
    }

    /** For a record of an honest app. */
    byte[] open(Topic topic, RecordOrigin origin, byte[] record) {
        Invariant.SECRETS_ARE_SEALED.require(SealedRecord.isSealed(record), () -> origin + " is logged in the clear");
        SealedRecord sealed = SealedRecord.decode(ByteBuffer.wrap(record));
        TopicKeyId id = sealed.keyId();
        byte[] seed = KeyWrapping.derive(
                ownersSecret,
                "series",
                out -> out.string(topic.name())
                        .string(topic.owner())
                        .u32(topic.firstPartition())
                        .put(id.series()));
        byte[] messageKeys =
                KeyWrapping.derive(topicKeys.computeIfAbsent(id, _ -> topicKey(seed, id)), "message-keys", id);
        try {
            var hmac = Mac.getInstance("HmacSHA256");
            hmac.init(new SecretKeySpec(messageKeys, "HmacSHA256"));
            hmac.update(origin.encode());
            return sealed.open(hmac.doFinal(sealed.salt()), origin);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] topicKey(byte[] seed, TopicKeyId id) {
        byte[] key = KeyWrapping.derive(seed, "topic-key", id.at(0));
        for (int step = id.version().lastStep; step > id.step(); step--) {
            key = Sha256.hash(Sha256.Domain.KEY_CHAIN, key, 0, key.length).encode();
        }
        return key;
    }

    void onLogged(byte[] record, String text, long sentAtMicros) {
        TopicKeyId key = SealedRecord.decode(ByteBuffer.wrap(record)).keyId();
        usedKeys.add(key);
        long retiredAt = Objects.requireNonNullElse(retiredAtMicros.get(key), sentAtMicros);
        Invariant.A_REMOVAL_HOLDS.require(
                sentAtMicros - retiredAt <= REMOVAL_MICROS, () -> "'" + text + "' is sealed under a retired key");
        world.coverage().count(Milestone.MESSAGE_SEALED);
        if (key.step() > 0) {
            world.coverage().count(Milestone.SEALED_AFTER_A_STEP);
        }
    }
}
