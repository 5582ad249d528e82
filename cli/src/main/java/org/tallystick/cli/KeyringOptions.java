package org.tallystick.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallystick.config.TopicKeyring;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Names;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Option;

/** What encrypted topics need once some member's authority key has changed. See docs/guides/encryption.md. */
final class KeyringOptions {
    static final String TRUST =
            "A member's name and authority key, which you have checked with that member. Its encryption key then counts without the signatures of its earlier keys. May be repeated.";

    @Option(
            names = "--earlier-authority",
            paramLabel = "FILE",
            description = "An authority key that your member had before, for its encrypted topics. May be repeated.")
    private List<Path> earlier = new ArrayList<>();

    @Option(names = "--trust-authority", paramLabel = "MEMBER=HEX", description = TRUST)
    private List<String> trusted = new ArrayList<>();

    /** The present key, and then the earlier ones. */
    List<SigningKey> authorities(SigningKey present, Roster roster, int member) {
        var keys = new ArrayList<>(List.of(present));
        String name = roster.memberName(member);
        for (Path file : earlier) {
            SigningKey key = RosterCommand.readAuthority(file);
            if (!roster.seatHistory().authoritiesOf(name).contains(key.verifyingKey())) {
                throw new CommandException(file + " was never an authority key of " + name + ", so nothing was done.");
            }
            keys.add(key);
        }
        return keys;
    }

    Set<Member> trusted() {
        return parseKeys(trusted);
    }

    /** For a command's own connection, which ends with it. */
    TopicKeyring withSecrets(SigningKey present, Roster roster, AppId app) {
        return TopicKeyring.withSecrets(roster.exchange(), authorities(present, roster, app.member()), app)
                .trusting(trusted());
    }

    /** For a file. */
    TopicKeyring issue(SigningKey present, Roster roster, AppId app) {
        return TopicKeyring.issue(roster.exchange(), authorities(present, roster, app.member()), app)
                .trusting(trusted());
    }

    static Set<Member> parseKeys(List<String> given) {
        return given.stream().map(KeyringOptions::parseKey).collect(Collectors.toSet());
    }

    private static Member parseKey(String given) {
        String[] parts = given.split("=", 2);
        if (parts.length < 2 || !Names.isValid(parts[0]) || !parts[1].matches("[0-9a-fA-F]{64}")) {
            throw new CommandException(
                    "--trust-authority takes a member's name, an equals sign, and the 64 hexadecimal digits of its authority key.");
        }
        return new Member(parts[0], new VerifyingKey(HexFormat.of().parseHex(parts[1])));
    }
}
