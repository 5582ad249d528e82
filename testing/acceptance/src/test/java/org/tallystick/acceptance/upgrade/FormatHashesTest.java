package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.KeyFile;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;

/** The bytes of what is signed, sent or saved change only with the format level. testing/samples/README.md says what to do if this fails. */
@Tag("quick")
class FormatHashesTest {
    private static final Path HASHES =
            TallyProcess.ROOT.resolve("testing/samples/hashes-of-level-" + FormatLevel.LATEST + ".txt");
    private static final int SAMPLES_OF_EACH = 8;

    @TempDir
    Path folder;

    @Test
    void seededSamplesOfEveryFormatHaveTheHashesOfThisLevel() throws Exception {
        var lines = new TreeSet<String>();
        for (Class<?> format : formats()) {
            var values = new SeededValues(1);
            var out = new ByteWriter();
            for (int i = 0; i < SAMPLES_OF_EACH; i++) {
                out.put((Encodable) values.of(format));
            }
            lines.add(line(format.getName().substring(format.getPackageName().length() + 1), out.toArray()));
        }
        lines.add(line("Content", new SeededValues(1).of(Content.class).encode(Compression.NONE)));
        lines.add(line(
                "AppId-of-a-guest", new AppId(1, "guest", new SeededValues(1).of(PublicKeys.class), 2).encode()));
        lines.add(line(
                "AppId-of-a-renewal", new AppId(1, "guest", new SeededValues(1).of(PublicKeys.class), 3, 2).encode()));
        lines.addAll(linesOfFiles());

        if (System.getProperty("formats.write") != null) {
            Files.write(HASHES, lines);
        }
        assertThat(lines).hasSizeGreaterThan(100);
        List<String> committed = Files.readAllLines(HASHES);
        assertThat(lines)
                .as("formats whose bytes have changed: see testing/samples/README.md")
                .filteredOn(line -> !committed.contains(line))
                .isEmpty();
        assertThat(committed)
                .as("formats that are gone")
                .filteredOn(line -> !lines.contains(line))
                .isEmpty();
    }

    /** FolderFormatTest has the store's own, and the summaries that only a log can make. */
    private static List<Class<?>> formats() {
        return new ClassFileImporter()
                        .importPackages(
                                "org.tallystick.ledger",
                                "org.tallystick.transport",
                                "org.tallystick.client.model",
                                "org.tallystick.cold.segment",
                                "org.tallystick.consensus.durable",
                                "org.tallystick.consensus.message",
                                "org.tallystick.consensus.recovery")
                        .stream()
                        .filter(type -> type.isAssignableTo(Encodable.class)
                                && !type.getModifiers().contains(JavaModifier.ABSTRACT))
                        .filter(type ->
                                type.isRecord() || !type.getPackageName().endsWith(".durable"))
                        .<Class<?>>map(JavaClass::reflect)
                        .toList();
    }

    private List<String> linesOfFiles() throws IOException {
        var random = new Random(1);
        Roster roster =
                RosterFile.read(TallyProcess.ROOT.resolve("testing/samples/before-level-1/roster-harbour-0.json"));
        RosterFile.write(folder.resolve("roster.json"), roster);
        KeyFile.write(folder.resolve("node.key"), PrivateKeys.generate(random));
        KeyFile.writeAuthority(folder.resolve("authority.key"), SigningKey.generate(random));
        PrivateKeys keys = PrivateKeys.generate(random);
        var credential = Credential.issue(roster.exchange(), keys.signing(), new AppId(0, "app", keys.publicKeys()));
        new ClientProfile(roster, keys, credential, 0)
                .write(folder.resolve("app.profile"), folder.resolve("roster.json"));
        var lines = new ArrayList<String>();
        for (String file : List.of("roster.json", "node.key", "authority.key", "app.profile")) {
            lines.add(line(file, Files.readAllBytes(folder.resolve(file))));
        }
        return lines;
    }

    private static String line(String format, byte[] bytes) {
        return format + " " + Records.hashOf(bytes).toString().substring(0, 16);
    }
}
