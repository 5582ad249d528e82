package org.tallystick.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;

class EncryptedKeysTest {
    private static final char[] PASSPHRASE = "correct horse".toCharArray();

    private final PrivateKeys keys = PrivateKeys.generate(new Random(1));

    @Test
    void aKeyFileOpensOnlyWithItsPassphraseAndHoldsNoSeed(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("node.key");
        KeyFile.write(file, keys);
        KeyFile.protect(file, () -> PASSPHRASE);

        assertThat(KeyFile.read(file, PASSPHRASE).publicKeys()).isEqualTo(keys.publicKeys());
        assertThat(Files.readString(file))
                .doesNotContain(
                        HexFormat.of().formatHex(keys.signing().seed()),
                        HexFormat.of().formatHex(keys.agreement().seed()));
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> KeyFile.read(file, "battery staple".toCharArray()))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("does not open with this passphrase")
                .hasMessageNotContaining("battery");
    }

    /** A node would otherwise give up its good secret for it, and `tally doctor` would call all well. */
    @Test
    void aMembersSecretWithOneWrongDigitIsRefused(@TempDir Path folder) throws IOException {
        Path file = folder.resolve(NodeSecrets.FILE_NAME);
        NodeSecrets.of(new Digest(1, 2, 3, 4), List.of(keys.signing()), Set.of())
                .write(file, null);
        byte[] secret =
                MemberSecret.join(NodeSecrets.read(file, () -> PASSPHRASE).secrets());
        String right = HexFormat.of().formatHex(secret);
        secret[7] ^= 1;
        Files.writeString(
                file, Files.readString(file).replace(right, HexFormat.of().formatHex(secret)));

        assertThatThrownBy(() -> NodeSecrets.read(file, () -> PASSPHRASE))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("damaged");
    }

    @Test
    void aMembersSecretOpensUnderAPassphraseThatItWasGivenLater(@TempDir Path folder) {
        Path file = folder.resolve(NodeSecrets.FILE_NAME);
        NodeSecrets written = NodeSecrets.of(new Digest(1, 2, 3, 4), List.of(keys.signing()), Set.of());
        written.write(file, null);
        KeyFile.protect(file, () -> PASSPHRASE);

        assertThat(MemberSecret.join(NodeSecrets.read(file, () -> PASSPHRASE).secrets()))
                .isEqualTo(MemberSecret.join(written.secrets()));
        assertThatThrownBy(() -> NodeSecrets.read(file, "battery staple"::toCharArray))
                .hasMessageContaining("does not open with this passphrase");
    }

    /** NEW-OPERATOR-21. */
    @Test
    void aKeyBehindALinkIsEncryptedWhereItLies(@TempDir Path folder) throws IOException {
        Path real = folder.resolve("vault/authority.key");
        KeyFile.writeAuthority(real, keys.signing());
        Path link = Files.createSymbolicLink(folder.resolve("authority.key"), real);

        KeyFile.protect(link, () -> PASSPHRASE);

        assertThat(link).isSymbolicLink();
        assertThat(Files.readString(real))
                .doesNotContain(HexFormat.of().formatHex(keys.signing().seed()));
    }

    @Test
    void aKeyThatRootEncryptsKeepsItsOwner(@TempDir Path folder) throws IOException {
        assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "only root can give a file away");
        Path file = folder.resolve("node.key");
        KeyFile.write(file, keys);
        Files.setAttribute(file, "unix:uid", 4321);

        KeyFile.protect(file, () -> PASSPHRASE);

        assertThat(Files.getAttribute(file, "unix:uid")).isEqualTo(4321);
    }

    @Test
    void anAuthorityKeyStaysOne(@TempDir Path folder) {
        Path file = folder.resolve("authority.key");
        KeyFile.writeAuthority(file, keys.signing());
        KeyFile.protect(file, () -> PASSPHRASE);

        assertThat(KeyFile.readAuthority(file, PASSPHRASE).verifyingKey())
                .isEqualTo(keys.signing().verifyingKey());
        assertThatThrownBy(() -> KeyFile.read(file, PASSPHRASE)).isInstanceOf(ConfigException.class);
    }

    @Test
    void secretsDoNotPrintThemselves() {
        assertThat(keys.toString())
                .doesNotContain(
                        HexFormat.of().formatHex(keys.signing().seed()),
                        Arrays.toString(keys.signing().seed()))
                .doesNotContain(
                        HexFormat.of().formatHex(keys.agreement().seed()),
                        Arrays.toString(keys.agreement().seed()));
    }
}
