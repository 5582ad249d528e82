package org.tallystick.gateway.app;

import org.apache.kafka.common.header.Header;

/**
 * What a produced record was copied from, by the {@link VerifiedHeaders} that frameworks copy with it. No publisher can set those, and each fetch
 * replaces them, so they speak of the last hop.
 */
public enum CopySource {
    PLAIN_TOPIC,
    ENCRYPTED_TOPIC,

    /** It has been fetched and has neither mark. It may have been either, as its mark has been dropped. */
    SOME_TOPIC,
    UNKNOWN;

    public static CopySource of(Header[] headers) {
        CopySource source = UNKNOWN;
        for (Header header : headers) {
            if (header.key().equals(VerifiedHeaders.DECRYPTED)) {
                return ENCRYPTED_TOPIC;
            }
            if (header.key().equals(VerifiedHeaders.PLAIN)) {
                source = PLAIN_TOPIC;
            } else if (source == UNKNOWN && header.key().equals(VerifiedHeaders.CHAIN_HASH)) {
                source = SOME_TOPIC;
            }
        }
        return source;
    }
}
