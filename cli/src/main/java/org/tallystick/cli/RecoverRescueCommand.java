package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.RecordOpener;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.recovery.Rescue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rescue",
        description =
                "If the signed plan has a LOSS: write the lost messages that the node's data folders or cold history still hold to a file.")
final class RecoverRescueCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "CONFIG", description = RecoverCommand.CONFIG)
    private Path config = Path.of("");

    @Parameters(index = "1", paramLabel = "FOLDER", description = RecoverCommand.FOLDER)
    private Path folder = Path.of("");

    @Option(names = "--out", paramLabel = "FILE", required = true, description = RescueFile.OUT)
    private Path out = Path.of("");

    @Option(
            names = "--authority",
            paramLabel = "FILE",
            description = "The authority key of a member that reads encrypted topics, to open their messages.")
    private @Nullable Path authorityFile;

    @Option(names = "--from", paramLabel = "DIR", description = RecoverCommand.FROM)
    private List<Path> backups = new ArrayList<>();

    @Mixin
    private KeyringOptions keyring = new KeyringOptions();

    @Mixin
    private RecoveryGroups groups = new RecoveryGroups();

    @Override
    public Integer call() throws IOException {
        Map<Integer, Path> byGroup = groups.underWay(config, folder);
        RecoveryGroups.inEach(
                byGroup,
                (group, own) -> rescue(
                        NodeConfig.read(config, group),
                        own,
                        byGroup.size() == 1 ? out : Path.of(out + ".group-" + group)));
        return 0;
    }

    private void rescue(NodeConfig node, Path own, Path to) throws IOException {
        Roster roster = node.seat().roster();
        var rescue = new Rescue(node, own, RecoverCommand::note);
        try (var file = new RescueFile(to, roster, sealedLines(rescue, roster))) {
            List<Path> unread = rescue.writeTo(file, backups);
            System.out.println(file.summary("This node holds no intact message that the recovery gives up."));
            if (!unread.isEmpty()) {
                throw new CommandException(to + " lacks what only these folders hold, since they cannot be read: "
                        + unread + ". Keep them, and run this again with another --out if they can be mended.");
            }
        }
    }

    private SealedLines sealedLines(Rescue rescue, Roster roster) {
        if (authorityFile == null) {
            return new SealedLines(_ -> Optional.empty(), "no --authority was given");
        }
        SigningKey authority = RosterCommand.readAuthority(authorityFile);
        int member = GovernanceOptions.memberOf(authority, authorityFile, roster);
        ClientProfile reader = SealedLines.readerWith(authority, member, roster, keyring);
        return new SealedLines(
                partition -> RecordOpener.of(partition, rescue.catalog(), reader),
                "this data folder's governance log has no key of their topic");
    }
}
