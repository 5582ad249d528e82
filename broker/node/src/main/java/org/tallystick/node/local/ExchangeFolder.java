package org.tallystick.node.local;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.KeyFile;
import org.tallystick.config.NodeSecrets;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Roster;

/**
 * The files that {@link Founding} makes. Paths within it are relative, so it can be moved or copied. Thread-safe.
 *
 * <pre>
 * roster.json   client.profile   MEMBER/{node.json, node.key, member.secret, authority.key, node.log, data/}
 * MEMBER-gN/{node.json, node.key, member.secret, node.log, data/}      for each group N after the first
 * </pre>
 */
public final class ExchangeFolder {
    private static final String ROSTER = "roster.json";

    private final Path path;
    private final Roster roster;
    private final int size;
    private final Map<Integer, SigningKey> authorities = new ConcurrentHashMap<>();

    ExchangeFolder(Path path, Roster roster) {
        this.path = path.toAbsolutePath().normalize();
        this.roster = roster;
        int here = roster.seatHistory().founders().size();
        while (here < roster.members().size() && Files.exists(configFile(here))) {
            here++;
        }
        size = here;
    }

    public static boolean exists(Path path) {
        return Files.exists(path.resolve(ROSTER));
    }

    public static ExchangeFolder open(Path path) {
        return new ExchangeFolder(path, RosterFile.read(path.resolve(ROSTER)));
    }

    /** The same folder, for a node that knows of more members than its roster file does. */
    public ExchangeFolder with(Roster later) {
        return new ExchangeFolder(path, later);
    }

    public Path path() {
        return path;
    }

    public Roster roster() {
        return roster;
    }

    /** How many members have their files here. One that has joined since the founding may run elsewhere. */
    public int size() {
        return size;
    }

    /** The seats of those that have not left. */
    public IntStream presentMembers() {
        return roster.seats().filter(seat -> seat < size);
    }

    /** Nodes are numbered group by group, so in group 0 a node's number is its member's. */
    public int nodeCount() {
        return size() * roster.groups().size();
    }

    public int nodeNumber(int member, int group) {
        return group * size() + member;
    }

    public int memberOf(int node) {
        return node % size();
    }

    public int groupOf(int node) {
        return node / size();
    }

    /** How many nodes have the same host as this one. */
    int nodesOnMachineOf(int member, int group) {
        String host = roster.group(group).node(member).peerAddress().host();
        return (int) roster.groups().stream()
                .flatMap(other -> other.nodes().stream())
                .filter(node -> node.peerAddress().host().equals(host))
                .count();
    }

    public Path rosterFile() {
        return path.resolve(ROSTER);
    }

    /** The profile of an app of member 0. */
    public Path profileFile() {
        return path.resolve("client.profile");
    }

    public Path memberFolder(int member) {
        return path.resolve(roster.lastNameOf(member));
    }

    public Path nodeFolder(int member, int group) {
        return group == 0 ? memberFolder(member) : path.resolve(roster.lastNameOf(member) + "-g" + group);
    }

    public Path configFile(int member) {
        return configFile(member, 0);
    }

    public Path configFile(int member, int group) {
        return nodeFolder(member, group).resolve("node.json");
    }

    public Path keyFile(int member) {
        return keyFile(member, 0);
    }

    public Path keyFile(int member, int group) {
        return nodeFolder(member, group).resolve("node.key");
    }

    public Path authorityFile(int member) {
        return memberFolder(member).resolve("authority.key");
    }

    public Path dataFolder(int member) {
        return dataFolder(member, 0);
    }

    public Path dataFolder(int member, int group) {
        return nodeFolder(member, group).resolve("data");
    }

    /** All that the node's processes have printed. */
    public Path logFile(int member, int group) {
        return nodeFolder(member, group).resolve("node.log");
    }

    public SigningKey authority(int member) {
        return authorities.computeIfAbsent(member, _ -> KeyFile.readAuthority(authorityFile(member)));
    }

    /** Gives each of the member's nodes the secrets of these authority keys. */
    public void writeSecrets(int member, NodeSecrets secrets) {
        for (int group = 0; group < roster.groups().size(); group++) {
            secrets.write(NodeSecrets.fileBeside(keyFile(member, group)), null);
        }
    }

    /** For a new folder, or one of an earlier release. */
    public void supplySecrets() {
        for (int member = 0; member < size(); member++) {
            if (!Files.exists(NodeSecrets.fileBeside(keyFile(member)))) {
                writeSecrets(member, NodeSecrets.of(roster.exchange(), List.of(authority(member)), Set.of()));
            }
        }
    }

    /** A new app of this member, with fresh keys and its home there. It writes nothing. */
    public ClientProfile issue(int member, String appName) {
        return ClientProfile.issue(roster, member, authority(member), appName);
    }
}
