package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.StatementProof;

/** A statement taken out of its envelope, in a form that can be shown to a third party. */
public record Signed<S extends Statement>(S statement, StatementProof statementProof) implements Encodable {
    public int signer() {
        return statementProof.signer();
    }

    public static <S extends Statement> Signed<S> read(ByteReader in, Class<S> kind) {
        Statement statement = Statement.read(in);
        MalformedException.require(kind.isInstance(statement), "the wrong kind of statement");
        return new Signed<>(kind.cast(statement), StatementProof.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(statement).put(statementProof);
    }
}
