package org.tallystick.ledger.governance;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;

/** Which credentials have been revoked, and at what height. The catalog's thread adds to it, and any thread may read it. */
public final class Revocations {
    public static final long NEVER = Long.MAX_VALUE;

    private static final String EVERY_KEY = "";

    /** By member, app and key. Each level is keyed by text, which a hash table bears even if a liar makes it collide. */
    private final Map<String, Map<String, Map<String, Long>>> heights = new ConcurrentHashMap<>();

    Revocations() {}

    /** The governance height from which the app's credential is void, or {@link #NEVER}. */
    public long heightOf(String member, AppId app) {
        return heightOf(member, app.name(), app.keys().signing());
    }

    /** @param key null to ask about the name as a whole */
    public long heightOf(String member, String app, @Nullable VerifyingKey key) {
        Map<String, Map<String, Long>> apps = heights.get(member);
        Map<String, Long> keys = apps == null ? null : apps.get(app);
        return keys == null
                ? NEVER
                : Math.min(keys.getOrDefault(EVERY_KEY, NEVER), keys.getOrDefault(textOf(key), NEVER));
    }

    void add(Revoke revoke, long height) {
        heights.computeIfAbsent(revoke.member(), any -> new ConcurrentHashMap<>())
                .computeIfAbsent(revoke.app(), any -> new ConcurrentHashMap<>())
                .putIfAbsent(textOf(revoke.key()), height);
    }

    private static String textOf(@Nullable VerifyingKey key) {
        return key == null ? EVERY_KEY : key.toString();
    }
}
