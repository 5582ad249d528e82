package org.tallystick.node.doctor;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.tallystick.config.ConfigException;
import org.tallystick.config.NodeSecrets;
import org.tallystick.config.Passphrase;
import org.tallystick.ledger.roster.Member;
import org.tallystick.node.NodeConfig;

/** Whether the node can hand apps the keys of encrypted topics. */
final class SecretCheck {
    private static final String SUBJECT = "secret";
    private static final String ADVICE =
            "Run `tally keys secret` where your authority key is, and put the file there. Until then your apps may get no keys of encrypted topics.";

    private SecretCheck() {}

    /** @param isNeeded whether the running node says that its member has announced an encryption key */
    static Optional<Finding> run(NodeConfig config, boolean isNeeded) {
        if (config.isCandidate()) {
            // The roster has no authority key to compare it with.
            return Optional.empty();
        }
        Path file = NodeSecrets.fileBeside(config.keyFile());
        Member member = config.seat().roster().members().get(config.seat().member());
        if (!Files.exists(file)) {
            return isNeeded
                    ? Optional.of(Finding.problem(
                            SUBJECT,
                            member.name() + " has announced an encryption key, but " + file + " is missing.",
                            ADVICE))
                    : Optional.empty();
        }
        try {
            if (NodeSecrets.read(file, () -> Passphrase.toOpen(file))
                    .authorities()
                    .contains(member.authority())) {
                return Optional.of(Finding.ok(SUBJECT, "The node has the secret of " + member.name() + "."));
            }
            String text = file + " lacks the secret of the present authority key of " + member.name() + ".";
            return Optional.of(
                    isNeeded ? Finding.problem(SUBJECT, text, ADVICE) : Finding.warning(SUBJECT, text, ADVICE));
        } catch (ConfigException e) {
            return Optional.of(Finding.problem(SUBJECT, String.valueOf(e.getMessage()), ADVICE));
        }
    }
}
