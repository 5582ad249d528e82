package org.tallystick.node.local;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.config.IssuedCredentials;
import org.tallystick.config.JsonFile;
import org.tallystick.config.KeyFile;
import org.tallystick.config.MemberFile;
import org.tallystick.config.NodeSecrets;
import org.tallystick.config.RosterFile;
import org.tallystick.config.RosterSignature;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.FirstStart;
import org.tallystick.storage.archive.KeepPolicy;

/**
 * Plays every member's part in founding an exchange, with the steps that docs/guides/deploy.md spreads over their machines.
 * Whoever runs it has seen every member's secrets, so it is for exchanges that one party runs alone.
 */
public final class Founding {
    private static final List<String> USUAL_NAMES =
            List.of("customs", "north-port", "south-port", "shipping-line", "first-bank", "second-bank", "insurer");

    /** Where one node will listen. */
    public record Ports(Address peerAddress, Address clientAddress) {}

    /** A member, and its nodes by group. */
    public record Site(String member, List<Ports> nodes) {}

    /** One member's secrets, and what it shows the others. */
    private record Founder(SigningKey authority, List<PrivateKeys> nodeKeys, MemberFile file) {
        static Founder at(Site site, SecureRandom random) {
            var authority = SigningKey.generate(random);
            var nodeKeys = new ArrayList<PrivateKeys>();
            var nodes = new ArrayList<NodeEntry>();
            for (Ports ports : site.nodes()) {
                nodeKeys.add(PrivateKeys.generate(random));
                nodes.add(new NodeEntry(nodeKeys.getLast().publicKeys(), ports.peerAddress(), ports.clientAddress()));
            }
            return new Founder(
                    authority, nodeKeys, new MemberFile(new Member(site.member(), authority.verifyingKey()), nodes));
        }
    }

    private Founding() {}

    /** Founds an exchange with one group, on free loopback ports. */
    public static ExchangeFolder onLoopback(Path folder, int members) {
        return onLoopback(folder, members, 1);
    }

    public static ExchangeFolder onLoopback(Path folder, int members, int groups) {
        return onLoopback(folder, members, groups, MemberFile.USUAL_DISK_GIB);
    }

    /** @param diskGib the disk that each node is said to have */
    public static ExchangeFolder onLoopback(Path folder, int members, int groups, int diskGib) {

        return found(
                folder,
                "tidewater",
                diskGib,
                IntStream.range(0, members)
                        .mapToObj(Founding::usualName)
                        .map(name -> new Site(name, freePorts(groups)))
                        .toList());
    }

    private static List<Ports> freePorts(int nodes) {
        return IntStream.range(0, nodes)
                .mapToObj(_ -> new Ports(FreePorts.next(), FreePorts.next()))
                .toList();
    }

    public static String usualName(int member) {
        return member < USUAL_NAMES.size() ? USUAL_NAMES.get(member) : "member-" + member;
    }

    /** @throws ConfigException if the folder already holds an exchange or a part of one, or cannot be written */
    public static ExchangeFolder found(Path folder, String name, int diskGib, List<Site> sites) {
        if (ExchangeFolder.exists(folder)) {
            throw new ConfigException(folder + " already holds an exchange. Choose another folder.");
        }
        var random = new SecureRandom();
        List<Founder> founders =
                sites.stream().map(site -> Founder.at(site, random)).toList();
        Roster roster = MemberFile.assemble(
                name, diskGib, founders.stream().map(Founder::file).toList());
        var exchange = new ExchangeFolder(folder, roster);
        requireRoom(exchange);
        var signatures = new ArrayList<RosterSignature>();
        for (int member = 0; member < founders.size(); member++) {
            Founder founder = founders.get(member);
            signatures.add(RosterSignature.sign(roster, founder.file(), founder.authority()));
            KeyFile.writeAuthority(exchange.authorityFile(member), founder.authority());
            for (int group = 0; group < roster.groups().size(); group++) {
                KeyFile.write(
                        exchange.keyFile(member, group), founder.nodeKeys().get(group));
                var _ = FirstStart.permit(exchange.keyFile(member, group));
                writeConfig(exchange, member, group);
            }
        }
        exchange.supplySecrets();
        ClientProfile profile = exchange.issue(0, "default");
        new IssuedCredentials(exchange.authorityFile(0))
                .add(roster, profile.credential().app());
        profile.write(exchange.profileFile(), exchange.rosterFile());
        // Last, so that a folder with a roster is complete.
        new RosterFile(roster, signatures).write(exchange.rosterFile());
        return exchange;
    }

    /** A missing roster does not show that the keys beside it are unused, and they could not be made again. */
    private static void requireRoom(ExchangeFolder exchange) {
        var files = new ArrayList<>(List.of(exchange.profileFile()));
        for (int node = 0; node < exchange.nodeCount(); node++) {
            int member = exchange.memberOf(node);
            int group = exchange.groupOf(node);
            files.addAll(List.of(
                    exchange.authorityFile(member),
                    exchange.keyFile(member, group),
                    NodeSecrets.fileBeside(exchange.keyFile(member, group)),
                    exchange.configFile(member, group),
                    exchange.dataFolder(member, group)));
        }
        for (Path file : files) {
            if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
                throw new ConfigException("No exchange was founded, because " + file + " already exists. If it is an"
                        + " exchange's, put that one's roster back as " + exchange.rosterFile() + ". Otherwise, and"
                        + " after a founding that was interrupted, choose an empty folder.");
            }
        }
    }

    /** Nodes on one machine share its disk. */
    private static void writeConfig(ExchangeFolder exchange, int member, int group) {
        Roster roster = exchange.roster();
        int nodesOnMachine = exchange.nodesOnMachineOf(member, group);
        Path file = exchange.configFile(member, group);
        JsonFile.write(
                file,
                JsonFile.newObject()
                        .put("roster", JsonFile.relative(file, exchange.rosterFile()))
                        .put("exchange", roster.exchange().toString())
                        .put("member", roster.memberName(member))
                        .put("group", group)
                        .put("keys", JsonFile.relative(file, exchange.keyFile(member, group)))
                        .put("data", JsonFile.relative(file, exchange.dataFolder(member, group)))
                        .put("httpListen", FreePorts.next().toString())
                        .put("console", "messages")
                        .put("heap", "any")
                        .put("diskMibPerSecond", Math.max(1, KeepPolicy.DEFAULT_DISK_MIB_PER_SECOND / nodesOnMachine)));
    }
}
