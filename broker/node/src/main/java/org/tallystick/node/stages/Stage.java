package org.tallystick.node.stages;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;

/** What a node times. The stages from {@link #ADMISSION} to {@link #ACKNOWLEDGE} follow each other, and add up to {@link #TOTAL}. */
public enum Stage {
    /** A client's slice waits for admission. */
    ADMISSION,
    /** It waits for the replica's thread. */
    INTAKE,
    /** It is relayed to the leader, until a proposal that holds it is here. */
    PROPOSE,
    /** A quorum prepares it, until this node begins to sync its COMMIT. */
    PREPARE,
    /** A quorum commits it, until this node begins to sync its ATTEST. */
    COMMIT,
    /** A quorum attests it, until the certificate is here. */
    CERTIFY,
    /** The client's thread gets round to sending the acknowledgement. */
    ACKNOWLEDGE,
    TOTAL,
    /** From a certificate until the batch is sent to a subscriber that was at the head. */
    DELIVER,
    /** A peer's message waits for the replica's thread. */
    PEER_INBOX,
    /** A message for a peer waits until the operating system has taken it. */
    PEER_SEND,
    /** A group commit is written, synced and signed. */
    SYNC;

    public static final List<Stage> OF_A_SLICE = List.copyOf(EnumSet.range(ADMISSION, ACKNOWLEDGE));

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
