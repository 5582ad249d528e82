package org.tallystick.node.local;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.Keeping;
import org.tallystick.transport.config.ConfigException;
import org.tallystick.transport.config.JsonFile;
import org.tallystick.transport.config.KeyFile;
import org.tallystick.transport.config.RosterFile;

/**
 * Makes the keys, roster and configuration of a new exchange with one group. Whoever runs it has seen every member's
 * secrets, so it is for exchanges that one party runs alone.
 */
public final class Founding {
    private static final List<String> USUAL_NAMES =
            List.of("customs", "north-port", "south-port", "shipping-line", "first-bank", "second-bank", "insurer");

    /** A member, and where its node will listen. */
    public record Site(String member, Address peerAddress, Address clientAddress) {}

    private Founding() {}

    /** Founds an exchange on free loopback ports. */
    public static ExchangeFolder onLoopback(Path folder, int members) {
        return onLoopback(
                folder,
                IntStream.range(0, members).mapToObj(Founding::usualName).toList());
    }

    public static ExchangeFolder onLoopback(Path folder, List<String> memberNames) {
        return found(
                folder,
                "tidewater",
                memberNames.stream()
                        .map(name -> new Site(name, FreePorts.next(), FreePorts.next()))
                        .toList());
    }

    public static String usualName(int member) {
        return member < USUAL_NAMES.size() ? USUAL_NAMES.get(member) : "member-" + member;
    }

    /** @throws ConfigException if the folder already holds an exchange, or cannot be written */
    public static ExchangeFolder found(Path folder, String name, List<Site> sites) {
        if (ExchangeFolder.exists(folder)) {
            throw new ConfigException(folder + " already holds an exchange. Choose another folder.");
        }
        var random = new SecureRandom();
        List<SigningKey> authorities =
                sites.stream().map(_ -> SigningKey.generate(random)).toList();
        List<PrivateKeys> nodeKeys =
                sites.stream().map(_ -> PrivateKeys.generate(random)).toList();
        var members = new ArrayList<Member>();
        var nodes = new ArrayList<NodeEntry>();
        for (int i = 0; i < sites.size(); i++) {
            Site site = sites.get(i);
            members.add(new Member(site.member(), authorities.get(i).verifyingKey()));
            nodes.add(new NodeEntry(nodeKeys.get(i).publicKeys(), site.peerAddress(), site.clientAddress()));
        }
        var exchange = new ExchangeFolder(folder, Roster.founding(name, members, List.of(new Group(nodes))));
        for (int i = 0; i < sites.size(); i++) {
            KeyFile.writeAuthority(exchange.authorityFile(i), authorities.get(i));
            KeyFile.write(exchange.keyFile(i), nodeKeys.get(i));
            String host = sites.get(i).peerAddress().host();
            writeConfig(
                    exchange,
                    i,
                    sites.stream()
                            .filter(site -> site.peerAddress().host().equals(host))
                            .count());
        }
        exchange.issue(0, "default").write(exchange.profileFile(), exchange.rosterFile());
        // Last, so that a folder with a roster is complete.
        RosterFile.write(exchange.rosterFile(), exchange.roster());
        return exchange;
    }

    /** Nodes on one machine share its disk. */
    private static void writeConfig(ExchangeFolder exchange, int member, long nodesOnMachine) {
        Path file = exchange.configFile(member);
        JsonFile.write(
                file,
                JsonFile.newObject()
                        .put("roster", JsonFile.relative(file, exchange.rosterFile()))
                        .put("member", exchange.roster().memberName(member))
                        .put("keys", JsonFile.relative(file, exchange.keyFile(member)))
                        .put("data", JsonFile.relative(file, exchange.dataFolder(member)))
                        .put("diskMibPerSecond", Keeping.DEFAULT_DISK_MIB_PER_SECOND / nodesOnMachine));
    }
}
