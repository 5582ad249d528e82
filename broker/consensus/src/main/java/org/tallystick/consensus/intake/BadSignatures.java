package org.tallystick.consensus.intake;

import java.util.Arrays;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.roster.AppId;

/**
 * Recovers from an app that puts a bad signature under tags that only some replicas accept. Those that cannot accept the
 * slice tell all. Those that did then hold proof against the app, and stop taking its member's apps on a tag's word.
 */
public final class BadSignatures {
    /** One notice is enough to set an honest sender right, so more are sent only in case it was lost. */
    private static final long REPEAT_MICROS = Timings.HEARTBEAT_MICROS;

    private final Environment env;
    private final Core core;
    private final Requests requests;
    private final Proposer proposer;
    /** By the peer that sent the slice, and the member whose app it names. */
    private final long[][] sentAt;

    public BadSignatures(Environment env, Core core, Requests requests, Proposer proposer) {
        this.env = env;
        this.core = core;
        this.requests = requests;
        this.proposer = proposer;
        sentAt = new long[env.seat().size()][env.seat().size()];
        for (long[] byIssuer : sentAt) {
            Arrays.fill(byIssuer, Clock.NEVER);
        }
    }

    public void raise(InspectedMessage inspected) {
        for (BadSignature badSignature : inspected.badSignatures()) {
            long[] byIssuer = sentAt[inspected.sender()];
            if (env.since(byIssuer[badSignature.issuer()]) >= REPEAT_MICROS && isReadableByAll(badSignature)) {
                byIssuer[badSignature.issuer()] = env.now();
                env.effects().broadcast(badSignature);
            }
        }
    }

    /** A peer of an earlier release may find a guest malformed, and would hold that against this node. */
    private boolean isReadableByAll(BadSignature badSignature) {
        Catalog catalog = core.partitions().catalog();
        AppId app = badSignature.header().publisher().app();
        return !app.isGuest() || (catalog.head().height() > 0 && LevelRule.isKnownAt(catalog.level(), app));
    }

    /** Any of that member's unchecked slices may be as bad, and a batch that holds one may never find a quorum. */
    public void onProofOfMalice(BadSignature badSignature) {
        env.effects()
                .note(
                        "The app " + badSignature.header().publisher().app().name() + " of "
                                + core.epochs().roster().memberName(badSignature.issuer())
                                + " put a good tag on a bad signature, which only its own keys can do. No other app's messages are"
                                + " harmed. This node checks the signatures of all that member's apps for an hour. Tell its operator.");
        for (Partition partition : core.partitions().all()) {
            if (requests.dropUnsigned(partition, badSignature.issuer())) {
                proposer.withdraw(partition);
            }
        }
    }
}
