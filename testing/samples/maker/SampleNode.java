import java.nio.file.Files;
import java.nio.file.Path;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.node.Interceptors;
import org.tallystick.node.NodeMain;
import org.tallystick.node.peers.PeerReceiver;
import org.tallystick.storage.StoreOptions;

/**
 * The old release's node, with a store so small that a few messages reach its archive, index and state files. While the file
 * "deaf" exists it hears no commit, so it locks batches and certifies none.
 */
public final class SampleNode implements Interceptors {
    public static void main(String[] args) {
        NodeMain.run(Path.of(args[0]), _ -> new SampleNode());
    }

    @Override
    public StoreOptions storeSizes() {
        return StoreOptions.TINY;
    }

    @Override
    public PeerReceiver fromPeers(PeerReceiver node) {
        return (member, message) -> {
            if (commits(message) && Files.exists(Path.of("deaf"))) {
                System.out.println("Dropped a commit of member " + member);
            } else {
                node.receive(member, message);
            }
        };
    }

    private static boolean commits(PeerMessage message) {
        return message instanceof Envelope envelope
                && envelope.statements().stream()
                        .anyMatch(said -> said instanceof Statement.Vote vote && vote.phase() == Phase.COMMIT);
    }
}
