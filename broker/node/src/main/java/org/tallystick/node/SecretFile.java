package org.tallystick.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.config.KeyFile;
import org.tallystick.config.NodeSecrets;
import org.tallystick.config.Passphrase;

/**
 * The member's secrets, from the file beside the node's key. It may come or change while the node runs, so each request compares its bytes.
 * A wrong file costs only the handing out of keys, and stops no node. It outlasts the restarts of its group, so a passphrase is typed once. Thread-safe.
 */
public final class SecretFile implements Supplier<NodeSecrets> {
    private static final Logger LOG = LoggerFactory.getLogger(SecretFile.class);

    private final Path file;
    private byte @Nullable [] lastRead;
    private String lastProblem = "";
    private char @Nullable [] passphrase;
    private NodeSecrets secrets = NodeSecrets.NONE;

    SecretFile(Path file) {
        this.file = file;
    }

    /** Call it at the start, while an operator may be there to type its passphrase. */
    synchronized void readIfThere() {
        if (Files.exists(file)) {
            refresh();
        }
    }

    @Override
    public synchronized NodeSecrets get() {
        refresh();
        return secrets;
    }

    private void refresh() {
        try {
            byte[] bytes = Files.readAllBytes(KeyFile.requirePrivate(file));
            if (!Arrays.equals(bytes, lastRead)) {
                // Opening it can take a second, so a wrong passphrase is tried only once.
                lastRead = bytes;
                secrets = NodeSecrets.read(file, this::passphrase);
                lastProblem = "";
                LOG.info("This node hands out the keys of encrypted topics, with the secret in {}.", file);
            }
        } catch (IOException | ConfigException e) {
            passphrase = null;
            String problem = e instanceof ConfigException ? String.valueOf(e.getMessage()) : e + ".";
            if (!problem.equals(lastProblem)) {
                LOG.warn(
                        "This node cannot take its member's secret from {}, which `tally keys secret` writes. It hands out {}. {}",
                        file,
                        secrets.secrets().isEmpty() ? "no keys of encrypted topics" : "keys with the one that it had",
                        problem);
            }
            lastProblem = problem;
        }
    }

    private char[] passphrase() {
        if (passphrase == null) {
            passphrase = Passphrase.toOpen(file);
        }
        return passphrase;
    }
}
