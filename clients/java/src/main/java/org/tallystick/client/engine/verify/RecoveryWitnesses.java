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
public final class RecoveryWitnesses {
    private final int maxFaulty;
    private final List<KeptHead> stated = new ArrayList<>();
    private final List<KeptHead> counted = new ArrayList<>();
    private @Nullable KeptHead agreed;

    public RecoveryWitnesses(int maxFaulty) {
        this.maxFaulty = maxFaulty;
    }

    /**
     * Call once for each member.
     *
     * @param isCounted whether its answer is one of those that make up the quorum
     */
    public void hear(@Nullable KeptHead kept, boolean isCounted) {
        if (kept != null) {
            if (isCounted) {
                counted.add(kept);
            }
            stated.add(kept);
            if (Collections.frequency(stated, kept) > maxFaulty
                    && (agreed == null || kept.recovery() > agreed.recovery())) {
                agreed = kept;
            }
        }
    }

    /** That of the latest recovery on which f + 1 members agree, one of which is honest. */
    public @Nullable KeptHead agreed() {
        return agreed;
    }

    /**
     * How many of the counted members name a later recovery than that. A quorum may hold only one honest member that knows of a
     * recovery, so it takes a quorum without these to rule one out.
     */
    public int dissenters() {
        int recovery = agreed == null ? 0 : agreed.recovery();
        return (int) counted.stream().filter(kept -> kept.recovery() > recovery).count();
    }

    boolean disown(CertifiedHeader proof) {
        return agreed != null && agreed.givesUp(proof.certificate());
    }
}
