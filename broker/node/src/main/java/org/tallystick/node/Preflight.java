package org.tallystick.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Seat;

/** Checks a configuration against this machine, without touching the node's ports or data. */
public final class Preflight {
    private Preflight() {}

    /**
     * Describes the node that would start.
     *
     * @throws ConfigException if it could not
     */
    public static String check(NodeConfig config) {
        requireOwn("peerListen", config.peerListen());
        requireOwn("clientListen", config.clientListen());
        requireWritable(config.dataFolder());
        Seat seat = config.seat();
        return """
                The configuration is good.
                  node      %s, group %d
                  exchange  %s, signed by all %d members, fingerprint %s
                  listens   for peers on %s, for clients on %s
                  data      %s (%s)""".formatted(
                        seat.roster().memberName(seat.member()),
                        seat.groupId(),
                        seat.roster().name(),
                        seat.size(),
                        seat.roster().exchange(),
                        config.peerListen(),
                        config.clientListen(),
                        config.dataFolder(),
                        Files.exists(config.dataFolder()) ? "exists" : "will be made");
    }

    /** On any free port, since the node itself may be holding its own. */
    private static void requireOwn(String setting, Address address) {
        try {
            new ServerSocket(0, 1, InetAddress.getByName(address.host())).close();
        } catch (IOException e) {
            throw new ConfigException(
                    "This machine cannot listen on " + address + ": " + e.getMessage() + ". If others reach it through"
                            + " that address, set \"" + setting + "\" to \"0.0.0.0:" + address.port() + "\".",
                    e);
        }
    }

    private static void requireWritable(Path data) {
        Path nearest = data;
        while (!Files.exists(nearest) && nearest.getParent() != null) {
            nearest = nearest.getParent();
        }
        if (!Files.isDirectory(nearest) || !Files.isWritable(nearest)) {
            throw new ConfigException("The data folder " + data + " cannot be used: " + nearest
                    + " is not a folder that this user may write to. Change its owner, or \"data\".");
        }
    }
}
