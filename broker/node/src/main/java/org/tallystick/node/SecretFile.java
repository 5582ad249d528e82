package org.tallystick.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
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

    /** Opening it can take a second, so the same bytes are tried with the same passphrase only once. */
    private record Attempt(ByteBuffer bytes, CharBuffer namedPassphrase) {}

    private final Path file;
    private final Supplier<char[]> namedPassphrase;
    private final Supplier<char[]> anyPassphrase;
    private byte @Nullable [] opened;
    private volatile @Nullable Attempt failed;
    private String lastProblem = "";
    private char @Nullable [] passphrase;
    private NodeSecrets secrets = NodeSecrets.NONE;

    SecretFile(Path file) {
        this(file, Passphrase::inTheNamedFile, () -> Passphrase.toOpen(file));
    }

    /** @param anyPassphrase may ask on the terminal */
    SecretFile(Path file, Supplier<char[]> namedPassphrase, Supplier<char[]> anyPassphrase) {
        this.file = file;
        this.namedPassphrase = namedPassphrase;
        this.anyPassphrase = anyPassphrase;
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

    /** True if the file as it is now has been tried in vain. It waits for no request. */
    boolean isRefused() {
        try {
            return failed != null && attemptAt(Files.readAllBytes(file)).equals(failed);
        } catch (IOException missing) {
            return false;
        }
    }

    private Attempt attemptAt(byte[] bytes) {
        return new Attempt(ByteBuffer.wrap(bytes), CharBuffer.wrap(namedPassphrase.get()));
    }

    private void refresh() {
        try {
            byte[] bytes = Files.readAllBytes(KeyFile.requirePrivate(file));
            if (!Arrays.equals(bytes, opened) && !attemptAt(bytes).equals(failed)) {
                take(bytes);
            }
        } catch (IOException | ConfigException e) {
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

    private void take(byte[] bytes) {
        Attempt attempt = attemptAt(bytes);
        try {
            secrets = open();
        } catch (ConfigException e) {
            failed = attempt;
            throw e;
        }
        opened = bytes;
        failed = null;
        lastProblem = "";
        LOG.info("This node hands out the keys of encrypted topics, with the secret in {}.", file);
    }

    /** A new file mostly has the passphrase of the last. */
    private NodeSecrets open() {
        char[] last = passphrase;
        if (last != null) {
            try {
                return NodeSecrets.read(file, () -> last);
            } catch (ConfigException perhapsAnother) {
                passphrase = null;
            }
        }
        return NodeSecrets.read(file, () -> {
            char[] next = anyPassphrase.get();
            passphrase = next;
            return next;
        });
    }
}
