package org.tallystick.client.model;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Records;

/** Turns what {@link Content#encode} made into the bytes that a topic's log holds. The same input always gives the same bytes (P4). */
public interface RecordSealer {
    /** For a topic that is not encrypted. */
    RecordSealer NONE = (origin, plain) -> plain;

    byte[] seal(RecordOrigin origin, byte[] plain);

    /** The logged record with that hash, if it says the same as this one. Otherwise null. */
    default byte @Nullable [] match(RecordOrigin origin, byte[] plain, Digest logged) {
        byte[] record = seal(origin, plain);
        return Records.hashOf(record).equals(logged) ? record : null;
    }
}
