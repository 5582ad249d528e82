package org.tallystick.client.engine.keys;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.grants.EarlierKeys;
import org.tallystick.config.grants.KeyChain;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicKeyId;

/**
 * Every key of a topic that follows from what the app holds. A whole chain takes milliseconds to work out, so older grants are opened only
 * when a record names one. Thread-safe, since an application compares a conflict's evidence on its own thread.
 */
final class OpenedGrants {
    /** Publishers choose the IDs that records name, so what is worked out for those is bounded. */
    private static final int KEPT = 64;

    private final Topic topic;
    private final KeyHolder holder;
    private final Iterator<TopicGrants.Grant> unopened;
    private final Map<TopicKeyId, KeyChain> opened = new HashMap<>(2);
    private final Map<TopicKeyId, byte[]> lastKeys = new HashMap<>(0);
    private final Map<TopicKeyId.Series, byte[]> seeds = new HashMap<>(0);
    private final Map<TopicKeyId, KeyChain> derived = new LinkedHashMap<>(0, 1, true);
    private final Map<TopicKeyId, TopicKey> keys = new LinkedHashMap<>(0, 1, true);
    private byte @Nullable [] partitioning;

    /** @param grants those that the owner has signed, newest first */
    OpenedGrants(Topic topic, List<TopicGrants.Grant> grants, KeyHolder holder) {
        this.topic = topic;
        this.holder = holder;
        unopened = grants.iterator();
    }

    synchronized byte @Nullable [] partitioning() {
        while (partitioning == null && unopened.hasNext()) {
            open(unopened.next().terms());
        }
        return partitioning;
    }

    synchronized @Nullable TopicKey key(TopicKeyId id) {
        TopicKey key = keys.get(id);
        if (key == null) {
            TopicKeyId grant = id.at(0);
            while (!opened.containsKey(grant) && unopened.hasNext()) {
                open(unopened.next().terms());
            }
            KeyChain chain = opened.containsKey(grant) ? opened.get(grant) : derive(grant);
            if (chain != null && id.step() <= chain.lastStep()) {
                key = keep(keys, id, new TopicKey(chain, id.step()));
            }
        }
        return key;
    }

    private void open(KeyGrant.Terms grant) {
        KeyChain chain = derive(grant.keyId());
        if (chain == null || !chain.commitment().equals(grant.commitment())) {
            chain = holder.chainOf(grant, topic);
        }
        EarlierKeys earlier = chain == null ? null : EarlierKeys.decrypt(grant.earlierKeys(), chain);
        if (chain != null && earlier != null) {
            opened.putIfAbsent(grant.keyId(), chain);
            earlier.seeds().forEach(seeds::putIfAbsent);
            partitioning = Objects.requireNonNullElse(partitioning, earlier.partitioning());
            EarlierKeys.Previous previous = earlier.previous();
            if (previous != null) {
                lastKeys.putIfAbsent(previous.id(), previous.lastKey());
            }
        }
    }

    /** The whole chain, if a later grant has given it or its seed. */
    private @Nullable KeyChain derive(TopicKeyId grant) {
        byte[] lastKey = lastKeys.get(grant);
        byte[] seed = seeds.get(grant.series());
        if (derived.containsKey(grant)) {
            return derived.get(grant);
        } else if (lastKey != null) {
            return keep(derived, grant, KeyChain.whole(grant, lastKey));
        }
        return seed == null ? null : keep(derived, grant, KeyChain.fromSeed(seed, grant));
    }

    private static <T> T keep(Map<TopicKeyId, T> cache, TopicKeyId id, T value) {
        cache.put(id, value);
        if (cache.size() > KEPT) {
            cache.remove(cache.keySet().iterator().next());
        }
        return value;
    }
}
