package org.tallystick.client.engine.publish;

import java.nio.ByteBuffer;
import org.tallystick.client.engine.metadata.KeyWatch;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** P4: a key of an old step, or whose grant a recovery has lost, is found only by the records that it sealed. A proof has only their hashes, so they are fetched. */
final class LostKeys {
    private LostKeys() {}

    /** It calls neither if the member fails to serve the slice. The resend's hedge then brings another member's proof. */
    static void recall(Link from, SliceProof logged, KeyWatch watch, Runnable ifAtHand, Runnable ifNot) {
        SliceHeader header = logged.header();
        long height = logged.batch().header().height();
        from.ask(id -> new ToNode.Fetch(id, header.partition(), height - 1, height, Limits.KIB), answer -> {
            CertifiedRange range = answer instanceof ToClient.Fetched fetched ? fetched.range() : null;
            if (range != null) {
                range.first().slices().stream()
                        .map(Slice::records)
                        .filter(records -> records.root().equals(header.recordsRoot()))
                        .findFirst()
                        .ifPresent(records -> (recallsAll(records, watch) ? ifAtHand : ifNot).run());
            } else if (answer instanceof ToClient.Failed failed && failed.problem() == QueryError.FORBIDDEN) {
                watch.keys().recallEveryStep();
                (watch.keys().mayOverlookAKey() ? ifNot : ifAtHand).run();
            }
        });
    }

    private static boolean recallsAll(Records records, KeyWatch watch) {
        boolean hasAll = true;
        for (ByteBuffer record : records.views()) {
            try {
                hasAll &= watch.keys().recall(SealedRecord.decode(record).keyId());
            } catch (MalformedException notSealed) {
                // It differs from the resend under every key.
            }
        }
        return hasAll;
    }
}
