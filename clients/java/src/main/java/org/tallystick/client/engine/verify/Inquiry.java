package org.tallystick.client.engine.verify;

import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A question for one member or several, which keeps the newest thing that their answers prove. */
public interface Inquiry {
    ToNode question(long id);

    /** Checks an answer and takes what it proves. Returns false if it is not an answer to the question. */
    boolean accept(ToClient answer) throws InvalidProofException;

    /** How many of the answers that are not possibly stale name a recovery that no member has proved. */
    default int dissenters() {
        return 0;
    }
}
