package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;

/**
 * What a member's nodes need in order to hand apps the keys of encrypted topics. All of them can use the same file.
 *
 * @param authorities the keys that the secrets follow from, in their order
 * @param trustedAuthorities as in {@link TopicKeyring}
 */
public record NodeSecrets(List<VerifyingKey> authorities, List<MemberSecret> secrets, Set<Member> trustedAuthorities) {
    public static final NodeSecrets NONE = new NodeSecrets(List.of(), List.of(), Set.of());
    public static final String FILE_NAME = "member.secret";

    private static final String SECRETS = "memberSecrets";
    private static final String ENCRYPTED = "encryptedMemberSecrets";
    private static final String AUTHORITIES = "authorities";
    private static final String GRANTING = "grantingKeys";

    public NodeSecrets {
        authorities = List.copyOf(authorities);
        secrets = List.copyOf(secrets);
        trustedAuthorities = Set.copyOf(trustedAuthorities);
    }

    /** With the secret of each of these authority keys. */
    public static NodeSecrets of(Digest exchange, List<SigningKey> authorities, Set<Member> trustedAuthorities) {
        return new NodeSecrets(
                authorities.stream().map(SigningKey::verifyingKey).toList(),
                authorities.stream().map(key -> MemberSecret.of(exchange, key)).toList(),
                trustedAuthorities);
    }

    /** True if it lacks the secret of one of the member's authority keys. Those before a key that it trusts outright may be lost, and do not count. */
    public boolean lacksASecretOf(String member, Roster roster) {
        List<VerifyingKey> oldestFirst = roster.seatHistory().authoritiesOf(member);
        for (int i = oldestFirst.size() - 1; i >= 0; i--) {
            VerifyingKey key = oldestFirst.get(i);
            if (!authorities.contains(key)) {
                return true;
            } else if (trustedAuthorities.contains(new Member(member, key))) {
                break;
            }
        }
        return false;
    }

    public static Path fileBeside(Path nodeKeyFile) {
        return nodeKeyFile.resolveSibling(FILE_NAME);
    }

    /** @throws ConfigException if the file is wrong, or open to other users */
    public static NodeSecrets read(Path file, Supplier<char[]> passphrase) {
        return JsonFile.read(KeyFile.requirePrivate(file), "member's secret", in -> {
            List<VerifyingKey> authorities =
                    in.sections(AUTHORITIES, one -> new VerifyingKey(one.hex("key", VerifyingKey.BYTES)));
            int bytes = authorities.size() * KeyWrapping.KEY_BYTES;
            var read = new NodeSecrets(
                    authorities,
                    MemberSecret.split(
                            KeyEncryption.isUsedIn(in)
                                    ? KeyEncryption.open(in, ENCRYPTED, bytes, passphrase)
                                    : in.hex(SECRETS, bytes)),
                    TopicKeyring.parseTrusted(in));
            if (!in.text(GRANTING).equals(read.grantingKeys())) {
                throw in.wrong(GRANTING, "does not match the secrets, so the file is damaged");
            }
            return read;
        });
    }

    /** Without a passphrase they are written in the clear. */
    public void write(Path file, char @Nullable [] passphrase) {
        byte[] joined = MemberSecret.join(secrets);
        ObjectNode json = passphrase == null
                ? JsonFile.newObject().put(SECRETS, HexFormat.of().formatHex(joined))
                : KeyEncryption.encrypt(joined, ENCRYPTED, passphrase);
        authorities.forEach(
                key -> json.withArrayProperty(AUTHORITIES).addObject().put("key", key.toString()));
        json.put(GRANTING, grantingKeys());
        JsonFile.writeSecret(file, TopicKeyring.addTrusted(json, trustedAuthorities));
    }

    /** Any 32 bytes would pass for a secret, so the file also has the public keys that follow from them. */
    private String grantingKeys() {
        return secrets.stream()
                .map(secret -> secret.granting().verifyingKey().toString())
                .collect(Collectors.joining());
    }

    static boolean isIn(ObjectNode json) {
        return json.has(SECRETS) || json.has(ENCRYPTED);
    }
}
