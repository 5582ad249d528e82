package org.tallystick.cli;

import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.QueryResult;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.RosterFile;
import org.tallystick.config.RosterMemory;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command learns what the members have decided: from the exchange, or from a copy of its governance log. */
final class GovernanceOptions {
    @Option(
            names = "--authority",
            paramLabel = "FILE",
            description = "Your member's authority key. `tally dev` writes DIR/MEMBER/authority.key.")
    private @Nullable Path authorityFile;

    @Option(names = "--roster", paramLabel = "FILE", description = "The exchange's roster. Default: the profile's.")
    private @Nullable Path rosterFile;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description =
                    "Use no network, and read this copy of the governance log, from `tally proposal verify --out`.")
    private @Nullable Path historyFile;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    private @Nullable SigningKey authority;

    @Nullable
    Path historyFile() {
        return historyFile;
    }

    Path authorityFile() {
        if (authorityFile == null) {
            throw new CommandException(
                    "Nothing was done. Only a member can do this, and no app's credential will stand in for it:"
                            + " pass the member's key with --authority FILE.");
        }
        return authorityFile;
    }

    SigningKey authority() {
        if (authority == null) {
            authority = RosterCommand.readAuthority(authorityFile());
        }
        return authority;
    }

    /** The number of the member whose authority key was given. */
    int memberIn(Roster roster) {
        return memberOf(authority(), authorityFile(), roster);
    }

    static int memberOf(SigningKey authority, Path authorityFile, Roster roster) {
        int member = roster.members().stream().map(Member::authority).toList().indexOf(authority.verifyingKey());
        if (member < 0) {
            throw new CommandException(
                    authorityFile + " is not the authority key of any member of the exchange " + roster.name()
                            + ", so nothing was done. A new key needs the roster that `tally roster update` writes.");
        }
        return member;
    }

    Roster roster() {
        if (rosterFile == null && !profile.isGiven()) {
            throw new CommandException(
                    "Nothing says which exchange is meant. Pass --profile FILE, set TALLY_PROFILE, or pass --roster FILE"
                            + " with --authority or --history.");
        }
        return rosterFile == null ? profile.read().roster() : RosterFile.readSigned(rosterFile);
    }

    TallyClient connect() {
        if (authorityFile == null && profile.read().credential().app().isGuest()) {
            throw new CommandException(
                    "That is in the governance log, which is closed to guests. `tally topic list` shows what this one may use.");
        }
        return connectEvenAsAGuest();
    }

    /** A member connects as its own courier, so it needs no app and no app can be in its way. */
    TallyClient connectEvenAsAGuest() {
        return authorityFile == null ? profile.connect() : profile.connect(courierIn(roster()));
    }

    /** It remembers the changes of the roster beside the key. */
    private ClientProfile courierIn(Roster roster) {
        return ClientProfile.issue(roster, memberIn(roster), authority(), Courier.NAME)
                .withMemory(RosterMemory.beside(authorityFile()));
    }

    /** As the member's courier, with all its secrets for encrypted topics. */
    TallyClient connect(KeyringOptions keyring) {
        SigningKey key = authority();
        Roster roster = roster();
        ClientProfile courier = courierIn(roster);
        return profile.connect(courier.withKeyring(
                keyring.withSecrets(key, roster, courier.credential().app())));
    }

    /** Opens the log. Close it again. */
    GovernanceSource open() {
        return historyFile == null
                ? new GovernanceSource.Online(connect())
                : new GovernanceSource.Copy(GovernanceLogFile.verifyConclusively(historyFile, roster())
                        .catalog());
    }

    /** Prints what the members show, and then fails unless a quorum has confirmed it. */
    <T> void show(Function<Catalog, T> reader, Consumer<T> printer) {
        print(source -> source.query(reader), printer);
    }

    /** The same, for a reader that needs the date too. */
    <T> void showDated(BiFunction<Catalog, Long, T> reader, Consumer<T> printer) {
        print(
                source -> {
                    long dateMillis = source.dateMillis();
                    return source.query(catalog -> reader.apply(catalog, dateMillis));
                },
                printer);
    }

    private <T> void print(Function<GovernanceSource, QueryResult<T>> query, Consumer<T> printer) {
        try (GovernanceSource source = open()) {
            QueryResult<T> result = query.apply(source);
            printer.accept(result.value());
            GovernanceSource.failIfInDoubt(result.possiblyStale());
        }
    }
}
