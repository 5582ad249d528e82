package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.NodeSecrets;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;

class SecretFileTest {
    private final Random random = new Random(1);
    private String named = "first";
    private int asked;

    @Test
    void aNewSecretUnderANewPassphraseIsTakenUpWhicheverChangesFirst(@TempDir Path folder) {
        Path path = folder.resolve(NodeSecrets.FILE_NAME);
        var file = new SecretFile(path, () -> named.toCharArray(), () -> {
            asked++;
            return named.toCharArray();
        });
        write(path, "first");
        file.readIfThere();

        named = "second";
        VerifyingKey second = write(path, "second");
        assertThat(file.get().authorities()).containsExactly(second);

        VerifyingKey third = write(path, "third");
        assertThat(file.get().authorities()).containsExactly(second);
        assertThat(file.get().authorities()).containsExactly(second);
        assertThat(file.isRefused()).isTrue();
        assertThat(asked).as("a wrong passphrase is tried once").isEqualTo(3);

        named = "third";
        assertThat(file.isRefused()).isFalse();
        assertThat(file.get().authorities()).containsExactly(third);
    }

    private VerifyingKey write(Path path, String passphrase) {
        SigningKey authority = SigningKey.generate(random);
        NodeSecrets.of(Digest.of(new byte[Digest.BYTES]), List.of(authority), Set.of())
                .write(path, passphrase.toCharArray());
        return authority.verifyingKey();
    }
}
