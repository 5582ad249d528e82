package org.tallystick.consensus.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Roster;

/** All that a node has to say after one sync, for every leader and phase, under one signature. */
public final class Envelope implements PeerMessage {
    public static final int MAX_STATEMENTS = 4096;

    static final int TYPE = 2;

    private final int signer;
    private final List<Statement> statements;
    private final Signature signature;

    /** Made on first use, since a third of all envelopes come too late to be checked. A lost race only makes it again. */
    private @Nullable MerkleTree tree;

    private Envelope(int signer, List<Statement> statements, @Nullable MerkleTree tree, Signature signature) {
        this.signer = signer;
        this.statements = statements;
        this.tree = tree;
        this.signature = signature;
    }

    /** Within the node only the {@code EnvelopeSigner} may call this, because only it knows that the disk backs the statements. */
    public static Envelope sign(Roster roster, int group, int signer, SigningKey key, List<Statement> statements) {
        MerkleTree tree = treeOf(requireFitting(statements));
        Signature signature = key.sign(StatementProof.message(roster, group, signer, tree.size(), tree.root()));
        return new Envelope(signer, List.copyOf(statements), tree, signature);
    }

    private static List<Statement> requireFitting(List<Statement> statements) {
        MalformedException.require(!statements.isEmpty(), "an envelope is empty");
        MalformedException.requireAtMost(MAX_STATEMENTS, statements);
        return statements;
    }

    private MerkleTree tree() {
        MerkleTree made = tree;
        if (made == null) {
            made = treeOf(statements);
            tree = made;
        }
        return made;
    }

    private static MerkleTree treeOf(List<Statement> statements) {
        var tree = new MerkleTree.Builder(statements.size());
        for (Statement statement : statements) {
            tree.add(statement);
        }
        return tree.build();
    }

    public int signer() {
        return signer;
    }

    public List<Statement> statements() {
        return statements;
    }

    /** True if it is a counter and then nothing but COMMITs. No proof is made of those, so the link's word on their sender will do. */
    public boolean hasOnlyCommits() {
        for (int i = 1; i < statements.size(); i++) {
            if (!(statements.get(i) instanceof Statement.Vote vote && vote.phase() == Phase.COMMIT)) {
                return false;
            }
        }
        return statements.size() > 1 && statements.getFirst() instanceof Statement.Progress;
    }

    public Digest root() {
        return tree().root();
    }

    public Signature signature() {
        return signature;
    }

    /** Returns the proof that this envelope's signer made the statement at that index. */
    public StatementProof proofOf(int index) {
        return new StatementProof(signer, tree().path(index), signature);
    }

    static Envelope readBody(ByteReader in) {
        int signer = in.u8();
        List<Statement> statements = in.list(MAX_STATEMENTS, Statement::read);
        return new Envelope(signer, requireFitting(statements), null, Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).u8(signer).list(statements).put(signature);
    }
}
