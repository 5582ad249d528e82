package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.RosterFile;
import org.tallystick.config.RosterMemory;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.RollbackMark;

/** The app keeps the founding roster, and nobody runs {@code roster update} on that. */
@Timeout(600)
class RememberedRosterTest {
    @Test
    void aRestartedAppKnowsTheRetiredKeysBeforeItHasReachedAnyMember(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.rotateNodeKeys(1);
            exchange.nodes.killAll();
            Path profile = exchange.files.profileFile();
            assertThat(ClientProfile.read(profile).roster().epoch()).isZero();

            assertThat(epochAtTheStart(profile)).isOne();
            assertThatAReadOnlyFolderCostsNoMemory(profile, folder.resolve("state"));

            Files.writeString(Path.of(profile + ".roster"), "damaged");
            assertThat(epochAtTheStart(profile)).isZero();
        }
    }

    @Test
    void aNodeMendsADamagedCopyFromAnyThatIsSurelyTheLatest(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.rotateNodeKeys(1);
            exchange.nodes.node(0).stop();
            NodeConfig config = NodeConfig.read(exchange.files.configFile(0));

            for (List<Path> copies :
                    List.of(config.rosterCopies(), List.of(config.dataFolder().resolve("roster.json")))) {
                damage(copies);
                exchange.nodes.node(0).start();
                exchange.nodes.awaitCurrent(0);
                exchange.nodes.node(0).stop();
                assertThat(copies).allMatch(copy -> RosterFile.read(copy).epoch() == 1);
            }

            damage(config.rosterCopies());
            Files.delete(RollbackMark.fileOf(config));
            exchange.tally("node --check " + config.file()).failedSaying("cannot read", "tally roster update");
        }
    }

    private static void damage(List<Path> files) throws IOException {
        for (Path file : files) {
            Files.writeString(file, "damaged");
        }
    }

    /** Nobody can write below a file, whatever rights the test runs with. */
    private static void assertThatAReadOnlyFolderCostsNoMemory(Path profile, Path stateHome) {
        Roster founding = ClientProfile.read(profile).roster();
        Path unwritable = profile.resolve("app.profile");

        RosterMemory.beside(unwritable, stateHome)
                .store(RosterMemory.beside(profile).extend(founding));

        assertThat(RosterMemory.beside(unwritable, stateHome).extend(founding).epoch())
                .isOne();
    }

    private static int epochAtTheStart(Path profile) {
        try (TallyClient restarted = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            return restarted.roster().epoch();
        }
    }
}
