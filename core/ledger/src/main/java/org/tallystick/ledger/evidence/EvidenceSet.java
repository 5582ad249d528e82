package org.tallystick.ledger.evidence;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The cases worth keeping: the first for each culprit and offence. A liar can make any number, and the second proves no
 * more than the first. Not thread-safe.
 */
public final class EvidenceSet {
    private record Count(int group, ProvenOffence.Culprit culprit, Offence offence) {}

    private final Set<Count> counts = new HashSet<>();
    private final List<ProvenOffence> cases = new ArrayList<>(0);

    /** Returns true if the case is news, and has been kept. */
    public boolean add(ProvenOffence found) {
        boolean isNews = false;
        for (ProvenOffence.Culprit culprit : found.culprits()) {
            // Retired keys may be in any hands, and must not be a way to blacken those who once held them.
            isNews |= !culprit.isKeyRetired()
                    && counts.add(new Count(found.evidence().group(), culprit, found.offence()));
        }
        if (isNews) {
            cases.add(found);
        }
        return isNews;
    }

    /** Oldest first. */
    public List<ProvenOffence> cases() {
        return Collections.unmodifiableList(cases);
    }
}
