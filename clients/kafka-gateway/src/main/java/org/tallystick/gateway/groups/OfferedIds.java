package org.tallystick.gateway.groups;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;

/**
 * The IDs that new consumers have been told to join with. One that joined without knowing its ID would leave a ghost in the group
 * at each retry. Only the coordinator's thread calls it.
 */
final class OfferedIds {
    private static final int MAX_OFFERS = 8192;
    private static final int MAX_CLIENT_ID_LENGTH = 200;

    private final SequencedSet<Long> hashes = new LinkedHashSet<>();

    static String newId(String clientId, long origin) {
        return clientId.substring(0, Math.min(clientId.length(), MAX_CLIENT_ID_LENGTH)) + "-" + UUID.randomUUID()
                + RunOrigins.suffixOf(origin);
    }

    /** The oldest offer makes room. Its consumer then asks for another. */
    String offerTo(String clientId, long origin) {
        String id = newId(clientId, origin);
        hashes.add(ConsumerTrace.hashOf(id));
        if (hashes.size() > MAX_OFFERS) {
            hashes.removeFirst();
        }
        return id;
    }

    /** Each offer holds once, so a consumer that has been dropped from its group learns that. */
    boolean take(String id) {
        return hashes.remove(ConsumerTrace.hashOf(id));
    }
}
