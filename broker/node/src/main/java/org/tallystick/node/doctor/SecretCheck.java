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
            "Run `tally keys secret` where your authority key is, with --earlier-authority for each that your member had before, and put the file there. Until then your apps may get no keys of encrypted topics.";

    private SecretCheck() {}

    /** @param isNeeded whether the running node says that its member has announced an encryption key */
    static Optional<Finding> run(NodeConfig config, boolean isNeeded, boolean isRefusedByTheNode) {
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
            NodeSecrets held = NodeSecrets.read(file, () -> Passphrase.toOpen(file));
            if (isRefusedByTheNode) {
                return Optional.of(Finding.problem(
                        SUBJECT,
                        file + " opens here, but the running node could not open it.",
                        "See its log. Put the new passphrase in its " + Passphrase.FILE_VARIABLE + ", or restart it."));
            }
            if (!held.lacksASecretOf(member.name(), config.seat().roster())) {
                return Optional.of(Finding.ok(SUBJECT, "The node has the secret of " + member.name() + "."));
            }
            String which = held.authorities().contains(member.authority()) ? "an earlier" : "the present";
            String text = file + " lacks the secret of " + which + " authority key of " + member.name() + ".";
            return Optional.of(
                    isNeeded ? Finding.problem(SUBJECT, text, ADVICE) : Finding.warning(SUBJECT, text, ADVICE));
        } catch (ConfigException e) {
            return Optional.of(Finding.problem(SUBJECT, String.valueOf(e.getMessage()), ADVICE));
        }
    }
}
