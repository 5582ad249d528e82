package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.KeyFile;
import org.tallystick.config.NodeSecrets;
import org.tallystick.ledger.crypto.SigningKey;

@Timeout(300)
class SecretAfterANewAuthorityKeyTest {
    @Test
    void aFileWithoutTheEarlierSecretIsNeitherWrittenNorCalledGood(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.rotateAuthorityKey(0);
            SigningKey second = KeyFile.readAuthority(folder.resolve("second.key"));
            Path secret = NodeSecrets.fileBeside(exchange.files.keyFile(0, 0));
            String doctor = "doctor " + exchange.files.configFile(0);

            exchange.as(0, "keys secret").failedSaying("Nothing was written", "--earlier-authority");
            exchange.as(0, "keys secret --out whole.secret --earlier-authority " + exchange.files.authorityFile(0))
                    .succeeded();
            exchange.as(0, "keys secret --out lost.secret --trust-authority customs=" + second.verifyingKey())
                    .succeeded();

            NodeSecrets.of(exchange.files.roster().exchange(), List.of(second), Set.of())
                    .write(secret, null);
            assertThat(exchange.tally(doctor).out().replaceAll("\\s+", " "))
                    .contains("lacks the secret of an earlier authority key");
        }
    }
}
