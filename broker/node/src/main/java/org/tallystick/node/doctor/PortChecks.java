package org.tallystick.node.doctor;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.NodeConfig;

/** Whether the node can listen, and reach the others. It never takes a port, in case the node is starting. */
final class PortChecks {
    private static final String SUBJECT = "ports";
    private static final int PATIENCE_MILLIS = 3000;

    private PortChecks() {}

    /** @param answersApps whether the node answered on its client port. Empty if it could not be asked */
    static List<Finding> ofOwn(NodeConfig config, boolean isRunning, Optional<Boolean> answersApps) {
        var findings = new ArrayList<Finding>();
        Address http = config.httpListen();
        // A running node is known by its answer there.
        boolean mayBeRunning =
                !isRunning && !config.isCandidate() && isTaken(config.peerListen()) && isTaken(config.clientListen());
        if (mayBeRunning && !answersApps.orElse(http == null)) {
            findings.add(Finding.problem(
                    SUBJECT,
                    "Both of the node's ports are in use, but it does not answer. It is frozen, or another program holds them.",
                    "Find out which: ss -ltnp. If it is only its \"httpListen\" that is taken, --profile shows that."));
        } else if (mayBeRunning) {
            findings.add(
                    Finding.warning(
                            SUBJECT,
                            "Both of the node's ports are in use, but it does not answer at \"httpListen\".",
                            "If it is running, give it an \"httpListen\" that is free. If not, find out what holds them: ss -ltnp"));
        } else {
            findings.add(own("peerListen", config.peerListen(), isRunning, Finding.Verdict.PROBLEM));
            findings.add(own("clientListen", config.clientListen(), isRunning, Finding.Verdict.PROBLEM));
        }
        if (http != null) {
            findings.add(own("httpListen", http, isRunning, Finding.Verdict.WARNING));
            InetAddress host = socketAddress(http).getAddress();
            if (host != null && !host.isLoopbackAddress()) {
                findings.add(Finding.warning(
                        SUBJECT,
                        "Other machines may reach " + http + ", which asks for no password and has no TLS.",
                        "Let only your monitoring through the firewall to it."));
            }
        }
        return findings;
    }

    /** It only knocks. A handshake with the node's key would take the place of the running node's own connection. */
    static List<Finding> ofPeers(Seat seat) {
        List<CompletableFuture<Boolean>> knocks = IntStream.range(0, seat.size())
                .mapToObj(member -> CompletableFuture.supplyAsync(
                        () -> member == seat.member()
                                || !seat.roster().hasSeat(member)
                                || isTaken(seat.group().node(member).peerAddress()),
                        Thread::startVirtualThread))
                .toList();
        List<String> silent = IntStream.range(0, seat.size())
                .filter(member -> !knocks.get(member).join())
                .mapToObj(member -> seat.roster().memberName(member) + " at "
                        + seat.group().node(member).peerAddress())
                .toList();
        if (silent.isEmpty()) {
            return List.of(
                    Finding.ok("peers", "The peer ports of all " + seat.peers().count() + " other members answer."));
        }
        boolean hasQuorum = seat.generation().size() - silent.size() >= seat.quorum();
        return List.of(new Finding(
                hasQuorum ? Finding.Verdict.WARNING : Finding.Verdict.PROBLEM,
                "peers",
                "No answer from " + String.join(", ", silent) + "."
                        + (hasQuorum ? "" : " The rest are too few for a quorum."),
                "Ask whether those nodes run. If they do, check the addresses in the roster, and both firewalls."));
    }

    private static Finding own(String setting, Address address, boolean isRunning, Finding.Verdict ifUnusable) {
        if (address.equals(NodeConfig.AS_PROPOSED)) {
            return Finding.skipped(
                    SUBJECT,
                    "\"" + setting + "\" is the address in the proposal for the seat.",
                    "The running node tries it once that is approved, and its log says how that went.");
        }
        String name = "\"" + setting + "\" " + address;
        if (isRunning) {
            return isTaken(address)
                    ? Finding.ok(SUBJECT, name + " answers.")
                    : Finding.warning(
                            SUBJECT,
                            name + " does not answer, though the node runs.",
                            "If the setting has changed, restart the node.");
        }
        try {
            new ServerSocket(0, 1, InetAddress.getByName(address.host())).close();
        } catch (IOException e) {
            return new Finding(
                    ifUnusable,
                    SUBJECT,
                    name + " is not an address of this machine.",
                    "Set it to one that is, or to \"0.0.0.0:" + address.port() + "\" for all of them.");
        }
        return isTaken(address)
                ? new Finding(
                        ifUnusable,
                        SUBJECT,
                        name + " is in use by another program.",
                        "Stop that program, or choose another port. To see which: ss -ltnp 'sport = " + address.port()
                                + "'")
                : Finding.ok(SUBJECT, name + " is free.");
    }

    private static boolean isTaken(Address address) {
        try (var socket = new Socket()) {
            socket.connect(socketAddress(address), PATIENCE_MILLIS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static InetSocketAddress socketAddress(Address address) {
        return new InetSocketAddress(address.host(), address.port());
    }
}
