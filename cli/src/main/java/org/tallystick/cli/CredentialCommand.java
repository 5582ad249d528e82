package org.tallystick.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Names;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.transport.config.ClientProfile;
import org.tallystick.transport.config.KeyFile;
import org.tallystick.transport.config.RosterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "credential", description = "Give apps access to the exchange.", synopsisSubcommandLabel = "COMMAND")
final class CredentialCommand {
    @Command(description = "Make keys, a credential and a profile for a new app of your member. It needs no network.")
    void issue(
            @Parameters(paramLabel = "APP", description = "The name that subscribers will see.") String app,
            @Option(
                            names = "--authority",
                            paramLabel = "FILE",
                            required = true,
                            description = "The member's authority key. `tally dev` writes DIR/MEMBER/authority.key.")
                    Path authorityFile,
            @Option(names = "--roster", paramLabel = "FILE", required = true, description = "The exchange's roster.")
                    Path rosterFile,
            @Option(
                            names = "--out",
                            paramLabel = "FILE",
                            description = "The profile to write. It holds the app's secret keys. Default: APP.profile.")
                    @Nullable
                    Path out) {
        Names.require(app);
        Roster roster = RosterFile.read(rosterFile);
        SigningKey authority = KeyFile.readAuthority(authorityFile);
        int member = roster.members().stream().map(Member::authority).toList().indexOf(authority.verifyingKey());
        if (member < 0) {
            throw new CommandException(authorityFile + " is not the authority key of any member in " + rosterFile
                    + ". Check that both belong to the same exchange.");
        }
        Path file = out == null ? Path.of(app + ".profile") : out;
        if (Files.exists(file)) {
            throw new CommandException(file + " already exists, and was left alone: its keys could not be made again."
                    + " Choose another file with --out.");
        }
        ClientProfile.issue(roster, member, authority, app).write(file, rosterFile);
        System.out.println("Issued a credential to " + roster.memberName(member) + "/" + app + " in " + file + ".");
    }
}
