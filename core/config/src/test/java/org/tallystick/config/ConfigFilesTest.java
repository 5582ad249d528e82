package org.tallystick.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.roster.Address;

class ConfigFilesTest {
    private final TestRoster exchange = new TestRoster(1);
    private final ClientProfile issued = exchange.app("desk");
    private final ClientProfile profile = new ClientProfile(issued.roster(), issued.keys(), issued.credential(), 3);

    @TempDir
    Path folder;

    @BeforeEach
    void write() {
        RosterFile.write(folder.resolve("roster.json"), exchange.roster);
        profile.write(folder.resolve("apps/desk.profile"), folder.resolve("roster.json"));
    }

    @Test
    void aProfileReadsBackAndOnlyItsOwnerCanReadIt() throws IOException {
        ClientProfile read = readProfile();

        assertThat(read.roster()).isEqualTo(exchange.roster);
        assertThat(read.credential()).isEqualTo(profile.credential());
        assertThat(read.home()).isEqualTo(3);
        assertThat(Files.getPosixFilePermissions(folder.resolve("apps/desk.profile")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void aRostersAddressesMayChangeButNotItsKeys() throws IOException {
        edit("roster.json", "localhost:2", "example.org:7000");
        assertThat(readProfile().roster().group(0).node(0).clientAddress()).isEqualTo(new Address("example.org", 7000));

        edit(
                "roster.json",
                exchange.nodeKey(2).verifyingKey().toString(),
                new TestRoster(2).nodeKey(2).verifyingKey().toString());
        assertThatThrownBy(this::readProfile)
                .hasMessageContaining("roster.json")
                .hasMessageContaining("has been changed");
    }

    @Test
    void aMistypedSettingIsNamedWithThoseThatExist() throws IOException {
        edit("apps/desk.profile", "\"home\"", "\"hoem\"");
        assertThatThrownBy(this::readProfile)
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("\"hoem\" is not a setting", "home");
    }

    @Test
    void aWrongValueIsNamedByItsPath() throws IOException {
        edit("roster.json", "localhost:1", "localhost");
        assertThatThrownBy(this::readProfile)
                .hasMessageContaining("\"groups[0].nodes[0].peerAddress\" must be host:port");
    }

    @Test
    void aProfileForAnotherExchangeIsCaughtBeforeItConnects() {
        RosterFile.write(folder.resolve("roster.json"), new TestRoster(2).roster);
        assertThatThrownBy(this::readProfile).hasMessageContaining("was not issued by member-1");
    }

    @Test
    void aSyntaxErrorGivesItsLineButNeverQuotesASecret() throws IOException {
        String secret = HexFormat.of().formatHex(profile.keys().signing().seed());
        edit("apps/desk.profile", '"' + secret + '"', "x" + secret);
        assertThatThrownBy(this::readProfile)
                .hasMessageContaining("at line")
                .hasMessageNotContaining(secret)
                .hasNoCause();
    }

    @Test
    void aFileOfAnotherVersionIsRefusedBeforeAnythingInItIsJudged() throws IOException {
        edit("roster.json", "\"version\" : 1", "\"version\" : 2");
        edit("roster.json", "\"members\"", "\"parties\"");
        assertThatThrownBy(this::readProfile).hasMessageContaining("is 2, and this release reads only version 1");
    }

    @Test
    void aLaterEpochIsNoWayAroundTheHash() throws IOException {
        edit("roster.json", "\"epoch\" : 0", "\"epoch\" : 1");
        assertThatThrownBy(this::readProfile).hasMessageContaining("\"epoch\" must be 0");
    }

    private ClientProfile readProfile() {
        return ClientProfile.read(folder.resolve("apps/desk.profile"));
    }

    private void edit(String name, String from, String to) throws IOException {
        Path file = folder.resolve(name);
        Files.writeString(file, Files.readString(file).replace(from, to));
    }
}
