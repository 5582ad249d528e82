import java.nio.file.Path;
import org.tallystick.node.local.Founding;

/** Founds an exchange of four members with that many groups in the present folder, as {@code tally dev} would. */
public final class Found {
    public static void main(String[] args) {
        var exchange = Founding.onLoopback(Path.of("."), 4, Integer.parseInt(args[0]), 8);
        // One app's name with two sets of keys.
        exchange.issue(0, "twice").write(exchange.path().resolve("twice-1.profile"), exchange.rosterFile());
        exchange.issue(0, "twice").write(exchange.path().resolve("twice-2.profile"), exchange.rosterFile());
    }
}
