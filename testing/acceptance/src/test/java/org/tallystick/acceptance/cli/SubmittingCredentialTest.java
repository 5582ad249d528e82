package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.ClientProfile;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** The credential that docs/guides/governance.md has an office without a network issue to its submitting machine. */
class SubmittingCredentialTest {
    @Test
    void aCredentialNamedAuthorityHoldsAPassAndNoSecretOfItsMember(@TempDir Path folder) {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4);
        String roster = " --roster " + files.rosterFile();
        String issue = "credential issue authority --authority " + files.authorityFile(0) + roster;
        for (String command : List.of(
                issue + " --out whole.profile",
                "keys app --out app.key",
                issue + " --public-key app.pub --out app.credential",
                "credential accept app.credential --keys app.key --out accepted.profile" + roster)) {
            TallyProcess.tally(folder, Map.of(), command).finish().succeeded();
        }

        for (String name : List.of("whole.profile", "accepted.profile")) {
            ClientProfile profile = ClientProfile.read(folder.resolve(name));
            assertThat(profile.keyring().wrappedSecrets()).as(name).isEmpty();
            assertThat(profile.keyring().pass().isEmpty()).as(name).isFalse();
        }
    }
}
