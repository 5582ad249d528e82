package org.tallystick.cli;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.config.KeyFile;
import org.tallystick.config.MemberSecret;
import org.tallystick.config.NodeSecrets;
import org.tallystick.config.Passphrase;
import org.tallystick.config.PublicFiles;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.FirstStart;
import org.tallystick.node.GroupFiles;
import org.tallystick.node.Preflight;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "keys",
        description = "Make secret keys, on the machine that will use them. See docs/guides/deploy.md.",
        synopsisSubcommandLabel = "COMMAND")
final class KeysCommand {
    private static final String OUT = "The secret key file to write. Default: ${DEFAULT-VALUE}.";

    // --encrypt is off by default. With it a copied key file is useless without its passphrase. It is off because every
    // start then needs that passphrase, typed or in a file. Turn it on for an authority's key, and wherever others can
    // read the disk or its backups. The gain was not measured, and no journal entry covers this switch.
    private static final String ENCRYPT =
            "Protect it with a passphrase: typed, or in the file that TALLY_PASSPHRASE_FILE names.";

    private final SecureRandom random = new SecureRandom();

    @Command(description = "Make a member's authority key, which signs the roster and its apps' credentials.")
    void authority(
            @Option(names = "--out", paramLabel = "FILE", defaultValue = "authority.key", description = OUT) Path out,
            @Option(names = "--encrypt", description = ENCRYPT) boolean encrypts) {
        KeyFile.writeAuthority(
                NewFiles.require(out), SigningKey.generate(random), encrypts ? Passphrase.toProtect(out) : null);
        System.out.println("Wrote " + out + ". Keep it secret, and back it up. No node needs it.");
    }

    @Command(description = "Make a node's keys, and beside them a public file for `tally roster member`.")
    void node(
            @Option(
                            names = "--peer-address",
                            paramLabel = "HOST:PORT",
                            required = true,
                            description = "Where the other members' nodes will reach it.")
                    String peerAddress,
            @Option(
                            names = "--client-address",
                            paramLabel = "HOST:PORT",
                            required = true,
                            description = "Where every member's apps will reach it.")
                    String clientAddress,
            @Option(
                            names = "--groups",
                            paramLabel = "LIST",
                            description =
                                    "Make a folder with keys for these groups, as in 0-3. With `auto`, for as many as this"
                                            + " machine calls for. Group N listens on the two ports plus N.")
                    @Nullable
                    String groups,
            @Option(
                            names = "--out",
                            paramLabel = "FILE",
                            description =
                                    "The secret key file to write. Default: node.key, or with --groups the folder keys.")
                    @Nullable
                    Path given,
            @Option(names = "--encrypt", description = ENCRYPT) boolean encrypts)
            throws IOException {
        Address peers = Address.parse(peerAddress);
        Address clients = Address.parse(clientAddress);
        if (peers.equals(clients)) {
            throw new CommandException("A node needs two different ports, one for peers and one for clients.");
        }
        Path out = given != null ? given : Path.of(groups == null ? "node.key" : "keys");
        if (groups == null) {
            var keys = PrivateKeys.generate(random);
            var node = new NodeEntry(keys.publicKeys(), peers, clients);
            PublicFiles.writeNode(writeSecret(out, keys, encrypts), node);
            FirstStart.permitInPlace(out);
        } else {
            writeGroups(out, groupsOf(groups), peers, clients, encrypts);
        }
        tell(out);
    }

    private static List<Integer> groupsOf(String option) {
        if (!option.equals("auto")) {
            return GroupList.parse("--groups", option);
        }
        int cores = Runtime.getRuntime().availableProcessors();
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        int count = Preflight.groupsFor(cores, memoryBytes);
        System.out.println("This machine has " + SafeText.count(cores, "core") + " and " + (memoryBytes >> 30)
                + " GiB, which call for " + SafeText.count(count, "group") + ".");
        return IntStream.range(0, count).boxed().toList();
    }

    private void writeGroups(Path folder, List<Integer> groups, Address peers, Address clients, boolean encrypts)
            throws IOException {
        Path publicFile = NewFiles.require(publicFileOf(NewFiles.require(folder)));
        var secrets = new TreeMap<Integer, PrivateKeys>();
        var nodes = new TreeMap<Integer, NodeEntry>();
        var addresses = new HashSet<Address>();
        for (int group : groups) {
            var keys = PrivateKeys.generate(random);
            var node = new NodeEntry(
                    keys.publicKeys(),
                    new Address(peers.host(), peers.port() + group),
                    new Address(clients.host(), clients.port() + group));
            if (!addresses.add(node.peerAddress()) || !addresses.add(node.clientAddress())) {
                throw new CommandException(
                        "Nothing was written. Each group adds its number to both ports, so they must be "
                                + (groups.getLast() - groups.getFirst() + 1) + " or more apart.");
            }
            secrets.put(group, keys);
            nodes.put(group, node);
        }
        var passphrase = encrypts ? Passphrase.toProtect(folder) : null;
        Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        secrets.forEach((group, keys) -> {
            KeyFile.write(GroupFiles.keyFile(folder, group), keys, passphrase);
            FirstStart.permitInPlace(GroupFiles.keyFile(folder, group));
        });
        PublicFiles.writeGroups(publicFile, nodes);
        if (groups.size() > 1) {
            NodeEntry first = nodes.firstEntry().getValue();
            NodeEntry last = nodes.lastEntry().getValue();
            System.out.println("The groups listen for peers on the ports "
                    + first.peerAddress().port() + " to "
                    + last.peerAddress().port() + ", and for clients on "
                    + first.clientAddress().port() + " to "
                    + last.clientAddress().port() + ".");
        }
    }

    @Command(description = "Make an app's keys, and beside them a public file for `tally credential issue`.")
    void app(
            @Option(names = "--out", paramLabel = "FILE", defaultValue = "app.key", description = OUT) Path out,
            @Option(names = "--encrypt", description = ENCRYPT) boolean encrypts) {
        var keys = PrivateKeys.generate(random);
        PublicFiles.writeApp(writeSecret(out, keys, encrypts), keys.publicKeys());
        tell(out);
    }

    @Command(
            description =
                    "Put a key file, a node's folder of keys, a member's secret or a profile under a passphrase, or under another one.")
    void encrypt(
            @Parameters(
                            paramLabel = "FILE",
                            description =
                                    "The new passphrase is typed, or in the file that TALLY_NEW_PASSPHRASE_FILE names.")
                    Path file)
            throws IOException {
        if (Files.isDirectory(file)) {
            encryptAllIn(file);
        } else {
            KeyFile.protect(file, () -> Passphrase.toReplace(file));
        }
        System.out.println(
                "Encrypted " + file + ". Earlier copies of it, and the disk's free space, may still hold the keys.");
    }

    private static void encryptAllIn(Path folder) throws IOException {
        var files = new TreeSet<Path>();
        try (DirectoryStream<Path> found = Files.newDirectoryStream(folder, "group-*.key")) {
            found.forEach(files::add);
        }
        if (files.isEmpty()) {
            throw new CommandException("Nothing was done, because " + folder + " holds no keys of a node's groups.");
        }
        // All are opened first, so that a wrong passphrase leaves none of them changed.
        var keys = new TreeMap<Path, PrivateKeys>();
        files.forEach(file -> keys.put(file, KeyFile.read(file)));
        char[] passphrase = Passphrase.toReplace(folder);
        keys.forEach((file, secret) -> KeyFile.write(file, secret, passphrase));
    }

    @Command(
            description =
                    "Put your member's encryption key in the governance log, so that it can own and read encrypted topics.")
    void announce(@Mixin GovernanceOptions governance, @Mixin KeyringOptions keyring) {
        Roster roster = governance.roster();
        int member = governance.memberIn(roster);
        KeyAnnouncement record = MemberSecret.announcement(
                roster.exchange(),
                roster.memberName(member),
                keyring.authorities(governance.authority(), roster, member));
        if (!record.isTrusted(roster, keyring.trusted())) {
            throw new CommandException(
                    "Nothing was announced, because nobody would believe it. Pass each authority key that your member had before with --earlier-authority."
                            + " If one is lost, pass --trust-authority "
                            + record.key().member() + "=" + record.key().authority()
                            + ", and have the other members do the same.");
        }
        try (TallyClient client = governance.connect()) {
            client.governance().announce(record).join();
            System.out.println("The governance log holds the encryption key of "
                    + record.key().member() + ".");
            System.err.println(
                    "Your nodes need its secret, or your apps get no keys from them. If you have not yet, run"
                            + " `tally keys secret`, and put the file beside each node's key.");
        }
    }

    @Command(
            description =
                    "Write the secret with which your member's nodes hand apps the keys of encrypted topics. It needs no network.")
    void secret(
            @Option(
                            names = "--authority",
                            paramLabel = "FILE",
                            required = true,
                            description = "The member's authority key.")
                    Path authorityFile,
            @Option(names = "--roster", paramLabel = "FILE", required = true, description = "The exchange's roster.")
                    Path rosterFile,
            @Option(names = "--out", paramLabel = "FILE", defaultValue = NodeSecrets.FILE_NAME, description = OUT)
                    Path out,
            @Option(names = "--encrypt", description = ENCRYPT) boolean encrypts,
            @Mixin KeyringOptions keyring) {
        Roster roster = RosterFile.readSigned(rosterFile);
        SigningKey authority = RosterCommand.readAuthority(authorityFile);
        int member = GovernanceOptions.memberOf(authority, authorityFile, roster);
        var secrets =
                NodeSecrets.of(roster.exchange(), keyring.authorities(authority, roster, member), keyring.trusted());
        String name = roster.memberName(member);
        if (secrets.lacksASecretOf(name, roster)) {
            throw new CommandException(
                    "Nothing was written, because your nodes could then not open the topic keys from before your authority key changed."
                            + " Pass each authority key that your member had before with --earlier-authority. If one is lost, pass --trust-authority "
                            + name + "=" + authority.verifyingKey() + ".");
        }
        secrets.write(NewFiles.require(out), encrypts ? Passphrase.toProtect(out) : null);
        System.out.println("Wrote " + out + ". Put it beside the key file of each node of " + roster.memberName(member)
                + ", as " + NodeSecrets.FILE_NAME + ", and keep no other copy. The nodes need no restart.");
    }

    /** Returns where the public half goes. */
    private static Path writeSecret(Path file, PrivateKeys keys, boolean encrypts) {
        Path publicFile = NewFiles.require(publicFileOf(NewFiles.require(file)));
        KeyFile.write(file, keys, encrypts ? Passphrase.toProtect(file) : null);
        return publicFile;
    }

    private static Path publicFileOf(Path keyFile) {
        return Path.of(keyFile.toString().replaceFirst("\\.key$", "") + ".pub");
    }

    private static void tell(Path keyFile) {
        System.out.println("Wrote " + keyFile + ", which stays on this machine, and " + publicFileOf(keyFile)
                + ", which goes to whoever holds your member's authority key.");
    }
}
