package org.tallystick.client.engine.verify;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryWitnesses;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.roster.Roster;

/** The latest recovery of each group that the members have proved. There may have been another since. Thread-safe. */
public final class ProvenRecoveries {
    private final Map<Integer, RecoveryBases> latest = new ConcurrentHashMap<>(0);
    private final Map<Integer, RecoveryWitnesses> witnesses = new HashMap<>(0);

    /** @param membersToAsk the most members that this client may ever talk to */
    public synchronized void onShown(int group, int member, SignedRecovery shown, Roster roster, int membersToAsk) {
        RecoveryWitnesses ofGroup = witnesses.computeIfAbsent(group, any -> new RecoveryWitnesses(group, membersToAsk));
        ofGroup.add(member, shown, shown.signersInUse(roster, group), roster);
        SignedRecovery later = ofGroup.provenAfter(of(group).number(), roster);
        if (later != null) {
            latest.put(group, later.bases());
        }
    }

    public RecoveryBases of(int group) {
        return latest.getOrDefault(group, RecoveryBases.NONE);
    }
}
