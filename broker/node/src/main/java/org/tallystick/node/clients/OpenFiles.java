package org.tallystick.node.clients;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.node.peers.InboundPeers;
import org.tallystick.transport.Listener;

/** Keeps clients from using up the files that the journal and the peers need. */
public final class OpenFiles {
    private static final Logger LOG = LoggerFactory.getLogger(OpenFiles.class);

    /** For the journal's segments, the index, the libraries and the network loops. */
    private static final int RESERVED = 1500;

    private OpenFiles() {}

    /** How many files a node may need before it has any client. */
    public static long besidesClients(int members) {
        return RESERVED
                + ConnectionQuotas.reserved(members)
                + 2L * InboundPeers.maxConnections(members)
                + 2L * Listener.SPARE_SOCKETS;
    }

    /** @throws ConfigException if the sockets that anybody may open could take the files that the node's data needs */
    public static void requireEnough(long limit, int members, int groups) {
        if (limit / groups <= besidesClients(members)) {
            throw new ConfigException(
                    "This process may open " + limit + " files, and its data and peers alone may need "
                            + groups * besidesClients(members)
                            + ". No data was changed. Raise the limit, with LimitNOFILE in its service"
                            + " or with `ulimit -n`. `tally doctor` says how far.");
        }
    }

    /** How many clients a group that may open {@code limit} files has room for, {@code wanted} at most. */
    public static int roomForClients(int wanted, long limit, int members) {
        long room = Math.max(limit - besidesClients(members), 1);
        if (room >= wanted) {
            return wanted;
        }
        LOG.info(
                "This process may open {} files for a group, which so takes at most {} clients. Raise the limit for more.",
                limit,
                room);
        return (int) room;
    }
}
