package org.tallystick.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Names;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.transport.config.ClientProfile;
import org.tallystick.transport.config.KeyFile;
import org.tallystick.transport.config.PublicFiles;
import org.tallystick.transport.config.RosterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "credential", description = "Give apps access to the exchange.", synopsisSubcommandLabel = "COMMAND")
final class CredentialCommand {
    private static final String ROSTER = "The exchange's roster.";

    @Command(description = "Issue a credential to an app of your member. It needs no network.")
    void issue(
            @Parameters(paramLabel = "APP", description = "The name that subscribers will see.") String app,
            @Option(
                            names = "--authority",
                            paramLabel = "FILE",
                            required = true,
                            description = "The member's authority key. `tally dev` writes DIR/MEMBER/authority.key.")
                    Path authorityFile,
            @Option(names = "--roster", paramLabel = "FILE", required = true, description = ROSTER) Path rosterFile,
            @Option(
                            names = "--public-key",
                            paramLabel = "FILE",
                            description = "The app's public file, from `tally keys app`. Without it, keys are made"
                                    + " here, and the result is a whole profile, which holds them.")
                    @Nullable
                    Path publicKey,
            @Option(
                            names = "--out",
                            paramLabel = "FILE",
                            description = "Default: APP.credential with --public-key, and otherwise APP.profile.")
                    @Nullable
                    Path out) {
        Names.require(app);
        Roster roster = RosterFile.readSigned(rosterFile);
        SigningKey authority = RosterCommand.readAuthority(authorityFile);
        int member = roster.members().stream().map(Member::authority).toList().indexOf(authority.verifyingKey());
        if (member < 0) {
            throw new CommandException(authorityFile + " is not the authority key of any member in " + rosterFile
                    + ". Check that both belong to the same exchange.");
        }
        Path file =
                NewFiles.require(out == null ? Path.of(app + (publicKey == null ? ".profile" : ".credential")) : out);
        if (publicKey == null) {
            ClientProfile.issue(roster, member, authority, app).write(file, rosterFile);
        } else {
            var id = new AppId(member, app, PublicFiles.readApp(publicKey));
            PublicFiles.writeCredential(file, roster, Credential.issue(roster.exchange(), authority, id));
        }
        System.out.println("Issued a credential to " + roster.memberName(member) + "/" + app + " in " + file + ".");
    }

    @Command(description = "On the app's machine: check a credential, and make a profile of it and the app's keys.")
    void accept(
            @Parameters(paramLabel = "CREDENTIAL", description = "What the member issued.") Path credentialFile,
            @Option(names = "--keys", paramLabel = "FILE", required = true, description = "From `tally keys app`.")
                    Path keyFile,
            @Option(names = "--roster", paramLabel = "FILE", required = true, description = ROSTER) Path rosterFile,
            @Option(
                            names = "--out",
                            paramLabel = "FILE",
                            description = "The profile to write. It holds the app's secret keys. Default: APP.profile.")
                    @Nullable
                    Path out) {
        Roster roster = RosterFile.readSigned(rosterFile);
        PrivateKeys keys = KeyFile.read(KeyFile.requirePrivate(keyFile));
        Credential credential = PublicFiles.readCredential(credentialFile, roster, keys.publicKeys());
        AppId app = credential.app();
        Path file = NewFiles.require(out == null ? Path.of(app.name() + ".profile") : out);
        new ClientProfile(roster, keys, credential, app.member()).write(file, rosterFile);
        System.out.println("Wrote " + file + " for " + roster.memberName(app.member()) + "/" + app.name()
                + ", in the exchange with fingerprint " + roster.exchange() + ".");
    }
}
