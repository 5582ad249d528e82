package org.tallystick.cli;

import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.config.IssuedCredentials;
import org.tallystick.config.KeyFile;
import org.tallystick.config.Passphrase;
import org.tallystick.config.PublicFiles;
import org.tallystick.config.RosterFile;
import org.tallystick.config.TopicKeyring;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Names;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "credential",
        description = "Issue, list and revoke the credentials of your member's apps.",
        synopsisSubcommandLabel = "COMMAND")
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
                    Path out,
            @Option(
                            names = "--no-member-secret",
                            description = "Leave out the pass with which the app gets the keys of encrypted topics.")
                    boolean lacksPass,
            @Option(
                            names = "--guest",
                            description =
                                    "For an outsider. No list of apps covers it, so it has only what `tally grant` gives it. It needs --valid-for.")
                    boolean isGuest,
            @Option(
                            names = "--valid-for",
                            paramLabel = "AGE",
                            converter = Units.Lifetime.class,
                            description = "How long a guest's credential lasts, such as 30d or 1y.")
                    @Nullable
                    Long validMillis,
            @Mixin KeyringOptions keyring,
            @Mixin SecretTopicOptions secretTopics,
            @Mixin MirrorOptions mirrors) {
        Names.require(app);
        if (isGuest != (validMillis != null)) {
            throw new CommandException(
                    isGuest
                            ? "Nothing was issued. A guest expires, so say when, as in --valid-for 30d."
                            : "Nothing was issued. Only a guest expires, so --valid-for needs --guest.");
        }
        long guestUntilMillis = validMillis == null
                ? AppId.NO_GUEST
                : Math.ceilDiv(System.currentTimeMillis() + validMillis, 1000) * 1000;
        if (publicKey != null && (!keyring.trusted().isEmpty() || !secretTopics.isEmpty() || !mirrors.isEmpty())) {
            throw new CommandException(
                    "With --public-key, --trust-authority, --secret-topic and --mirror belong to `tally credential accept`.");
        }
        Roster roster = RosterFile.readSigned(rosterFile);
        SigningKey authority = RosterCommand.readAuthority(authorityFile);
        int member = GovernanceOptions.memberOf(authority, authorityFile, roster);
        Path file =
                NewFiles.require(out == null ? Path.of(app + (publicKey == null ? ".profile" : ".credential")) : out);
        refuseTheOtherKindsName(isGuest, app, authorityFile, roster, roster.memberName(member));
        Function<AppId, TopicKeyring> keyringOf =
                id -> lacksPass || isGuest ? TopicKeyring.EMPTY : keyring.issue(authority, roster, id);
        var record = new IssuedCredentials(authorityFile);
        AppId issuedTo;
        if (publicKey == null) {
            ClientProfile profile = (isGuest
                            ? ClientProfile.issueToGuest(roster, member, authority, app, guestUntilMillis)
                            : ClientProfile.issue(roster, member, authority, app))
                    .withMirrors(mirrors.parse(roster));
            profile = profile.withKeyring(
                    keyringOf.apply(profile.credential().app()).expecting(secretTopics.parse(roster, member)));
            issuedTo = profile.credential().app();
            record.add(roster, issuedTo);
            profile.write(file, rosterFile);
        } else {
            issuedTo =
                    record.asRenewal(roster, new AppId(member, app, PublicFiles.readApp(publicKey), guestUntilMillis));
            TopicKeyring issued = keyringOf.apply(issuedTo);
            record.add(roster, issuedTo);
            PublicFiles.writeCredential(file, roster, Credential.issue(roster, authority, issuedTo), issued);
        }
        String name = roster.memberName(member) + "/" + app;
        System.out.println("Issued a credential to " + name + " in " + file + ".");
        if (isGuest) {
            System.out.println("It is a guest's, and expires at " + Instant.ofEpochMilli(guestUntilMillis)
                    + ". It has only the rights that `tally grant " + name + "` shows.");
            System.out.println(
                    issuedTo.isRenewal()
                            ? "It renews an earlier one, so its publishers go on with their sequence numbers."
                            : "It is the first for these keys in " + record.file()
                                    + ", so its publishers number their messages from 0.");
        }
    }

    /**
     * Receipts, revocations and caps go by the name. And a renewal that forgot {@code --guest} would hand an outsider all that its member has.
     *
     * @return whether the office has recorded any credential of that name
     */
    static boolean refuseTheOtherKindsName(
            boolean isGuest, String app, Path authorityFile, Roster roster, String member) {
        var issued = new IssuedCredentials(authorityFile);
        List<IssuedCredentials.Entry> namesakes = issued.of(roster.exchange(), member, app);
        if (namesakes.stream().anyMatch(entry -> isGuest == (entry.guestUntil() == null))) {
            String name = member + "/" + app;
            throw new CommandException(
                    "Nothing was done, because " + issued.file() + " records "
                            + (isGuest
                                    ? "a full credential of " + name
                                            + ", which has all that its member's name is listed for. Give the guest a name of its own."
                                    : name
                                            + " as a guest. To renew it, add --guest and --valid-for. Give a full app a name of its own."));
        }
        return !namesakes.isEmpty();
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
                    Path out,
            @Option(names = "--trust-authority", paramLabel = "MEMBER=HEX", description = KeyringOptions.TRUST)
                    @Nullable
                    List<String> trusted,
            @Mixin SecretTopicOptions secretTopics,
            @Mixin MirrorOptions mirrors) {
        Roster roster = RosterFile.readSigned(rosterFile);
        char[] passphrase = KeyFile.isEncrypted(KeyFile.requirePrivate(keyFile)) ? Passphrase.toOpen(keyFile) : null;
        PrivateKeys keys = passphrase == null ? KeyFile.read(keyFile) : KeyFile.read(keyFile, passphrase);
        PublicFiles.Issued issued = PublicFiles.readCredential(credentialFile, roster, keys.publicKeys());
        Credential credential = issued.credential();
        TopicKeyring keyring = issued.keyring()
                .trusting(KeyringOptions.parseKeys(trusted == null ? List.of() : trusted))
                .expecting(secretTopics.parse(roster, credential.app().member()));
        AppId app = credential.app();
        Path file = NewFiles.require(out == null ? Path.of(app.name() + ".profile") : out);
        new ClientProfile(roster, keys, credential, app.member(), keyring)
                .withMirrors(mirrors.parse(roster))
                .write(file, rosterFile, passphrase);
        System.out.println("Wrote " + file + " for " + roster.memberName(app.member()) + "/" + app.name()
                + ", in the exchange with fingerprint " + roster.exchange() + ".");
    }

    @Command(
            description =
                    "List the credentials issued beside this authority key, and all that your member has revoked.")
    void list(@Mixin GovernanceOptions governance) {
        var issued = new IssuedCredentials(governance.authorityFile());
        governance.show(
                catalog -> tableOf(issued, catalog, catalog.roster().memberName(governance.memberIn(catalog.roster()))),
                Table::print);
    }

    private static Table tableOf(IssuedCredentials issued, Catalog catalog, String member) {
        var table = new Table("APP", "STATE", "ISSUED", "KEY", "GUEST UNTIL");
        List<IssuedCredentials.Entry> entries = issued.of(catalog.roster().exchange(), member);
        for (IssuedCredentials.Entry entry : entries) {
            boolean isValid = !catalog.publisherRules()
                    .isRevokedIn(ProfileOptions.memberNamed(catalog.roster(), member), entry.app(), entry.key());
            boolean isVoid = !catalog.roster()
                    .seatHistory()
                    .issuersOf(ProfileOptions.memberNamed(catalog.roster(), member))
                    .contains(entry.authority());
            Instant until = entry.guestUntil();
            boolean isExpired = until != null && !until.isAfter(Instant.now());
            table.add(
                    entry.app(),
                    !isValid ? "revoked" : isVoid ? "void" : isExpired ? "expired" : "valid",
                    entry.issuedAt(),
                    entry.key(),
                    until == null ? "-" : until);
        }
        catalog.decisions().all().stream()
                .filter(decision -> decision.state() == Decision.State.ENACTED)
                .flatMap(decision -> decision.motion().changes().stream())
                .flatMap(change ->
                        change instanceof Revoke revoke && revoke.member().equals(member)
                                ? Stream.of(revoke)
                                : Stream.empty())
                .filter(revoke ->
                        entries.stream().noneMatch(entry -> entry.key().equals(revoke.key())))
                .distinct()
                .forEach(revoke ->
                        table.add(revoke.app(), "revoked", "-", revoke.key() == null ? "(any)" : revoke.key(), "-"));
        return table;
    }

    @Command(
            description =
                    "Revoke an app's credentials for good. It needs no other member's approval, and succeeds once every group has it.")
    void revoke(
            @Parameters(paramLabel = "APP") String app,
            @Option(
                            names = "--key",
                            paramLabel = "HEX",
                            description =
                                    "Only the credential with this key, from `list`. The name then stays usable with other keys, and keeps its access. Default: the name, with any key.")
                    @Nullable
                    String key,
            // Turn it on after a routine change of keys, so that no group stops. It is off by default, because a thief
            // can
            // have moved a position past unread messages. See journal/bugs/bug-kc-19.md.
            @Option(
                            names = "--replaced",
                            description =
                                    "The key has not leaked, so groups go on from the positions that it saved. Default: they stop there.")
                    boolean isReplaced,
            @Mixin ProposalOptions proposal) {
        if (isReplaced && key == null) {
            throw new CommandException("Nothing was revoked. With --replaced, name the old key with --key.");
        }
        if (key != null && !key.matches("[0-9a-fA-F]{64}")) {
            throw new CommandException(
                    "Nothing was revoked. A key is 64 hexadecimal digits, as in `tally credential list`.");
        }
        VerifyingKey chosen =
                key == null ? null : new VerifyingKey(HexFormat.of().parseHex(key));
        var issued = new IssuedCredentials(proposal.governance().authorityFile());
        proposal.propose((catalog, member) -> {
            try {
                if (issued.of(catalog.roster().exchange(), member).stream()
                        .noneMatch(
                                entry -> entry.app().equals(app) && (chosen == null || chosen.equals(entry.key())))) {
                    System.err.println("Warning: " + issued.file()
                            + " records no such credential. If that is a slip, the one that you meant is still valid.");
                }
            } catch (ConfigException e) {
                // A revocation is urgent, and does not rest on the record.
                System.err.println("Warning: " + e.getMessage());
            }
            if (!isReplaced) {
                warnOfOldKeys(catalog, member);
                if (app.equals(Courier.NAME)
                        && !catalog.keys().announcementsOf(member).isEmpty()) {
                    System.err.println(
                            "If a release before 0.5.0 issued that credential, it holds your member's secret, which a revocation does not take back."
                                    + " See \"Topics and profiles of earlier releases\" in docs/guides/encryption.md.");
                }
            }
            return List.of(new Revoke(member, app, chosen, isReplaced));
        });
    }

    /** The revocation takes away every later key, but for what was handed out before level 4. */
    private static void warnOfOldKeys(Catalog catalog, String member) {
        List<String> unchanged = catalog.topics().stream()
                .filter(topic -> catalog.keys().outlastsRevocations(topic, member))
                .map(Topic::name)
                .toList();
        if (!unchanged.isEmpty() || catalog.keys().hasAnOldSecret(member)) {
            System.err.println(
                    "A revocation does not take back your member's secret, nor any key from before level 4. If the app had one,"
                            + " a lying member can let it open later messages of "
                            + (unchanged.isEmpty() ? "new encrypted topics" : unchanged.get(0))
                            + (unchanged.size() > 1 ? " and " + (unchanged.size() - 1) + " more" : "")
                            + ". See \"Topics and profiles of earlier releases\" in docs/guides/encryption.md.");
        }
    }
}
