package org.tallystick.client.engine.verify;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.KeptHead;

/**
 * What the members in one askAll say that the last recovery kept of a partition. A lost batch keeps its certificate, so only
 * their word tells it from a batch that the others have yet to get.
 */
final class RecoveryWitnesses {
    private final int maxFaulty;
    private final List<KeptHead> stated = new ArrayList<>();
    private @Nullable KeptHead agreed;

    RecoveryWitnesses(int maxFaulty) {
        this.maxFaulty = maxFaulty;
    }

    /** Call once for each member. */
    void hear(@Nullable KeptHead kept) {
        if (kept != null) {
            stated.add(kept);
            if (Collections.frequency(stated, kept) > maxFaulty
                    && (agreed == null || kept.recovery() > agreed.recovery())) {
                agreed = kept;
            }
        }
    }

    /** That of the latest recovery on which f + 1 members agree, one of which is honest. */
    @Nullable
    KeptHead agreed() {
        return agreed;
    }

    boolean disown(CertifiedHeader proof) {
        return agreed != null && agreed.givesUp(proof.certificate());
    }
}
