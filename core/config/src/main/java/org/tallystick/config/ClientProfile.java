package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;

/**
 * All that an app needs in order to use an exchange.
 *
 * @param home the member whose node it prefers
 * @param rosterMemory the changes of that roster which the app has learnt of
 * @param mirrors from which its subscribers take a backlog
 */
public record ClientProfile(
        Roster roster,
        PrivateKeys keys,
        Credential credential,
        int home,
        TopicKeyring keyring,
        RosterMemory rosterMemory,
        List<MirrorAddress> mirrors) {
    private static final SecureRandom RANDOM = new SecureRandom();

    public ClientProfile {
        Objects.checkIndex(home, roster.members().size());
        mirrors = List.copyOf(mirrors);
    }

    /** One that names no mirrors. */
    public ClientProfile(
            Roster roster,
            PrivateKeys keys,
            Credential credential,
            int home,
            TopicKeyring keyring,
            RosterMemory rosterMemory) {
        this(roster, keys, credential, home, keyring, rosterMemory, List.of());
    }

    /** One that lies in no file. */
    public ClientProfile(Roster roster, PrivateKeys keys, Credential credential, int home, TopicKeyring keyring) {
        this(roster, keys, credential, home, keyring, RosterMemory.NONE);
    }

    /** For an app that uses no encrypted topic. */
    public ClientProfile(Roster roster, PrivateKeys keys, Credential credential, int home) {
        this(roster, keys, credential, home, TopicKeyring.EMPTY);
    }

    /**
     * Makes fresh keys for an app of {@code member}, and a credential for them. Its home is that member. The {@link Courier} gets the
     * member's secret, with which it states a topic's readers, so keep that profile in the process that has the authority key.
     */
    public static ClientProfile issue(Roster roster, int member, SigningKey authority, String appName) {
        var keys = PrivateKeys.generate(RANDOM);
        var app = new AppId(member, appName, keys.publicKeys());
        return new ClientProfile(
                roster,
                keys,
                Credential.issue(roster, authority, app),
                member,
                Courier.is(app)
                        ? TopicKeyring.withSecrets(roster.exchange(), List.of(authority), app)
                        : TopicKeyring.issue(roster.exchange(), List.of(authority), app));
    }

    /** The same for a guest, which gets no pass for the keys of encrypted topics. */
    public static ClientProfile issueToGuest(
            Roster roster, int member, SigningKey authority, String appName, long untilMillis) {
        var keys = PrivateKeys.generate(RANDOM);
        var app = new AppId(member, appName, keys.publicKeys(), untilMillis);
        return new ClientProfile(roster, keys, Credential.issue(roster, authority, app), member);
    }

    /** @throws ConfigException if the profile or the roster that it names is missing or wrong */
    public static ClientProfile read(Path file) {
        return JsonFile.read(file, "client profile", in -> parse(in, RosterMemory.beside(file)));
    }

    /** The file holds the app's secret keys, so only its owner can read it. It refers to {@code rosterFile}. */
    public void write(Path file, Path rosterFile) {
        write(file, rosterFile, null);
    }

    public void write(Path file, Path rosterFile, char @Nullable [] passphrase) {
        ObjectNode json = PublicFiles.toJson(roster, credential)
                .put("roster", JsonFile.relative(file, rosterFile))
                .put("home", roster.memberName(home));
        if (!mirrors.isEmpty()) {
            var list = json.putArray("mirrors");
            mirrors.forEach(mirror -> list.add(mirror.toString()));
        }
        json.set("keys", KeyFile.toJson(keys, passphrase));
        JsonFile.writeSecret(file, keyring.addTo(json));
    }

    /** The same app, with a roster that may give other addresses. */
    public ClientProfile withRoster(Roster other) {
        return new ClientProfile(other, keys, credential, home, keyring, rosterMemory, mirrors);
    }

    public ClientProfile withMemory(RosterMemory other) {
        return new ClientProfile(roster, keys, credential, home, keyring, other, mirrors);
    }

    public ClientProfile withKeyring(TopicKeyring other) {
        return new ClientProfile(roster, keys, credential, home, other, rosterMemory, mirrors);
    }

    public ClientProfile withMirrors(List<MirrorAddress> others) {
        return new ClientProfile(roster, keys, credential, home, keyring, rosterMemory, others);
    }

    private static ClientProfile parse(JsonSection in, RosterMemory memory) {
        Roster roster = RosterFile.read(in.path("roster"));
        PrivateKeys keys = in.section("keys", KeyFile::parse);
        Credential credential = PublicFiles.parseCredential(in, roster, keys.publicKeys());
        int member = credential.app().member();
        return new ClientProfile(
                roster,
                keys,
                credential,
                in.has("home") && !roster.isFormerMember(in.text("home")) ? in.member("home", roster) : member,
                TopicKeyring.parse(in).rememberingIn(KeyFolder.beside(in.file())),
                memory,
                in.has("mirrors") ? in.listOf("mirrors", MirrorAddress::parse, "MEMBER/APP@HOST:PORT") : List.of());
    }
}
