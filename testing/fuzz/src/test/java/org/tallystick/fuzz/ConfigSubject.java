package org.tallystick.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.config.KeyFile;
import org.tallystick.config.MemberFile;
import org.tallystick.config.RosterFile;
import org.tallystick.config.RosterSignature;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.NodeConfig;
import org.tallystick.simulator.world.SimulatedMembers;

/** Any text as a roster, key file, member file, client profile or node configuration. Each fails only with a clear error. */
final class ConfigSubject implements Subject {
    private static final List<String> FILES =
            List.of("roster.json", "keys.json", "app.json", "node.json", "member.json");
    private static final List<Consumer<Path>> READERS =
            List.of(RosterFile::readSigned, KeyFile::read, ClientProfile::read, NodeConfig::read, MemberFile::read);

    private final Path folder = Files.createTempDirectory("tallystick-fuzz");
    private final Path scratch = folder.resolve("input.json");

    ConfigSubject() throws IOException {
        Roster roster = Recording.FOUNDERS.roster();
        SimulatedMembers.App app = Recording.FOUNDERS.app(0, "desk");
        var signatures = new ArrayList<RosterSignature>();
        for (int member : Recording.FOUNDERS.members()) {
            var own = new MemberFile(
                    roster.members().get(member), List.of(roster.group(0).node(member)));
            signatures.add(RosterSignature.sign(roster, own, Recording.FOUNDERS.authority(member)));
            own.write(folder.resolve("member.json"));
        }
        new RosterFile(roster, signatures).write(folder.resolve("roster.json"));
        KeyFile.write(folder.resolve("keys.json"), Recording.FOUNDERS.nodeKeys(0));
        new ClientProfile(roster, app.keys(), app.credential(), 1)
                .write(folder.resolve("app.json"), folder.resolve("roster.json"));
        Files.writeString(folder.resolve("node.json"), """
                {"roster": "roster.json", "member": "customs", "group": 0, "keys": "keys.json", "data": "data", "maxClients": 9,
                 "exchange": "%s", "peerListen": "0.0.0.0:1", "threads": {"clients": 2}, "tuning": {"paceMicros": 500, "silenceMicros": 900000}}""".formatted(roster.exchange()));
        NodeConfig.read(folder.resolve("node.json"));
        folder.toFile().deleteOnExit();
        scratch.toFile().deleteOnExit();
        FILES.forEach(file -> folder.resolve(file).toFile().deleteOnExit());
    }

    @Override
    public List<byte[]> seeds() throws IOException {
        var seeds = new ArrayList<byte[]>();
        for (String file : FILES) {
            seeds.add(Subject.choosing(seeds.size(), Files.readAllBytes(folder.resolve(file))));
        }
        return seeds;
    }

    @Override
    public void run(byte[] input) throws IOException {
        Files.write(scratch, Subject.restOf(input));
        try {
            READERS.get(Subject.choiceOf(input, READERS.size())).accept(scratch);
        } catch (ConfigException expected) {
            // The one promised way to fail.
        }
    }
}
