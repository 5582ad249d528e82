package org.tallystick.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.CharterFile;
import org.tallystick.config.ConfigException;
import org.tallystick.config.JsonFile;
import org.tallystick.config.JsonSection;
import org.tallystick.config.KeyFile;
import org.tallystick.config.NodeSecrets;
import org.tallystick.config.RosterFile;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.assembly.Scrubber;
import org.tallystick.node.console.ConsoleAccess;
import org.tallystick.storage.archive.KeepPolicy;

/**
 * What a node's configuration file says for one of its groups, read and checked. docs/reference/node.md lists the settings.
 *
 * @param file where it was read from
 * @param memberName the roster has it only once the member has its seat
 * @param keyFile what "keys" names, which may be gone once the node runs with its next keys
 * @param secrets it has not been read yet
 * @param markFolder where the {@link RollbackMark} lies
 * @param peerListen where to listen, if that differs from where the roster tells others to connect
 * @param httpListen where metrics and health are served, or null for nowhere
 * @param ownNodes by group, the HTTP addresses of the member's nodes, which the console sums up
 * @param diskMibPerSecond this group's part of what the disk can keep up. Sorting history waits while it would take more
 * @param handOverLimit how long after SIGTERM it may stay up for its peers' and clients' sake
 * @param maxClients lowered at start if the limit on open files demands it
 * @param acceptsSmallHeap whether it starts with less heap than liars could fill under the founding limits
 * @param cold null if all history stays on the disk
 */
public record NodeConfig(
        Path file,
        Path rosterFile,
        Seat seat,
        String memberName,
        PrivateKeys keys,
        Path keyFile,
        Path keyFileInUse,
        SecretFile secrets,
        Path dataFolder,
        Path markFolder,
        Address peerListen,
        Address clientListen,
        @Nullable Address httpListen,
        ConsoleAccess console,
        List<Address> ownNodes,
        int maxClients,
        boolean acceptsSmallHeap,
        int diskMibPerSecond,
        Duration handOverLimit,
        Threads threads,
        Scrubber.Rate scrub,
        @Nullable ColdConfig cold,
        Tuning tuning) {
    private static final String KIND = "node configuration";
    private static final Address USUAL_HTTP_LISTEN = new Address("127.0.0.1", 7300);

    /** Where a candidate listens if its file does not say. Only the proposal for its seat has its addresses. */
    public static final Address AS_PROPOSED = new Address("as-proposed", 1);

    /**
     * How many threads do each kind of work that can be shared out.
     *
     * @param clients for clients' connections: their signatures, receipts and deliveries
     * @param peers for hashing and checking the proposals and relays that other nodes send
     * @param readers for reading old batches from the disk
     */
    public record Threads(int clients, int peers, int readers) {
        private static final int MAX = 256;

        public static Threads forCores(int cores) {
            // Clients take a third of a full node's time, and peers' messages a sixth.
            return new Threads(
                    Math.clamp((cores + 1) / 3, 1, 8), Math.clamp((cores + 2) / 4, 1, 6), Math.clamp(cores / 4, 2, 4));
        }

        private Threads overriddenBy(JsonSection in) {
            return new Threads(
                    in.integer("clients", 1, MAX, clients),
                    in.integer("peers", 1, MAX, peers),
                    in.integer("readers", 1, MAX, readers));
        }
    }

    /** @throws ConfigException if this file, or one that it names, is missing or wrong, or if it lists several groups */
    public static NodeConfig read(Path file) {
        List<Integer> groups = groupsIn(file);
        if (groups.size() > 1) {
            throw new ConfigException(file + " has the groups " + groups + ", and this takes a single one.");
        }
        return read(file, groups.getFirst(), 1).seated();
    }

    /** One group's part. A file with folders for its groups need not list it now. */
    public static NodeConfig read(Path file, int group) {
        return readEvenAsACandidate(file, group).seated();
    }

    public static NodeConfig readEvenAsACandidate(Path file, int group) {
        return read(file, group, groupsIn(file).size());
    }

    /** True while its member is {@code "joining"}. Its seat is then the one after the roster's last, and its addresses may be {@link #AS_PROPOSED}. */
    public boolean isCandidate() {
        return !seat.generation().hasSeat(seat.member());
    }

    /**
     * The same settings and keys under a later roster, with no file read. Empty if that changes this very node, or takes its seat away.
     */
    Optional<NodeConfig> under(Roster later) {
        int member = later.memberNames().indexOf(memberName);
        if (!later.hasSeat(member)) {
            return isCandidate() && !later.isFormerMember(memberName)
                    ? Optional.of(
                            with(new Seat(later, seat.groupId(), later.members().size()), peerListen, clientListen))
                    : Optional.empty();
        }
        NodeEntry listed = later.group(seat.groupId()).node(member);
        boolean isUnchanged = listed.keys().equals(keys.publicKeys())
                && (isCandidate()
                        || later.seatHistory().lastChangeOfNode(seat.groupId(), member)
                                <= seat.roster().epoch());
        return isUnchanged ? Optional.of(listedAs(listed, new Seat(later, seat.groupId(), member))) : Optional.empty();
    }

    /** With that entry's addresses where it had none. */
    NodeConfig listedAs(NodeEntry listed, Seat next) {
        return with(
                next,
                peerListen.equals(AS_PROPOSED) ? listed.peerAddress() : peerListen,
                clientListen.equals(AS_PROPOSED) ? listed.clientAddress() : clientListen);
    }

    NodeConfig with(Seat next, Address forPeers, Address forClients) {
        return new NodeConfig(
                file,
                rosterFile,
                next,
                memberName,
                keys,
                keyFile,
                keyFileInUse,
                secrets,
                dataFolder,
                markFolder,
                forPeers,
                forClients,
                httpListen,
                console,
                ownNodes,
                maxClients,
                acceptsSmallHeap,
                diskMibPerSecond,
                handOverLimit,
                threads,
                scrub,
                cold,
                tuning);
    }

    private NodeConfig seated() {
        if (isCandidate()) {
            throw new ConfigException("The member in " + file + " has no seat in the roster yet. Until that is enacted,"
                    + " its node can only fetch the history: `tally node " + file + "`.");
        }
        return this;
    }

    /** @param sharers how many groups divide the file's budgets among them */
    static NodeConfig read(Path file, int group, int sharers) {
        NodeConfig config = JsonFile.read(file, KIND, in -> parse(file, in, group, sharers));
        RosterStore.requireASoundCopy(config);
        return config;
    }

    /** The part of each group that these files list. Its member may be joining. */
    public static List<NodeConfig> readAll(List<Path> files) {
        return files.stream()
                .flatMap(file -> groupsIn(file).stream().map(group -> readEvenAsACandidate(file, group)))
                .toList();
    }

    /** It reads no other setting. */
    public static List<Integer> groupsIn(Path file) {
        return JsonFile.read(file, KIND, in -> {
            in.ignoreTheRest();
            return GroupFiles.listedIn(in, Integer.MAX_VALUE);
        });
    }

    /** Names this node's files outside its data folder, which may share a folder with those of other nodes. */
    String seatName() {
        return memberName + "-" + seat.groupId() + "-"
                + seat.roster().exchange().toString().substring(0, 16);
    }

    /**
     * Call it once the store has the data folder. A node that was set up with a later roster never learns of those changes, and an
     * auditor with the founding roster needs their proofs.
     */
    public void keepRosterInDataFolder() {
        RosterStore.keepIfLater(seat().roster(), this);
    }

    /** Where it keeps the latest roster outside the data folder. */
    public List<Path> rosterCopies() {
        return RosterStore.copiesOf(seat.roster(), markFolder, keyFile);
    }

    /** For a data folder that has just been made. It holds every message, also of closed topics. One that the operator has made is left alone. */
    public void closeDataFolderToOthers(Consumer<String> warnings) {
        try {
            Files.setPosixFilePermissions(dataFolder, PosixFilePermissions.fromString("rwx------"));
        } catch (IOException | UnsupportedOperationException e) {
            warnings.accept("Other users of this machine may be able to read " + dataFolder + ": " + e);
        }
    }

    /**
     * "any" is off by default. It lets a node start with a heap under 6.8 GB, and so on a machine under 12 GiB. It is
     * off because two liars could fill a smaller heap under the founding limits (P9). Turn it on for small machines, if
     * a quorum lowers the limit "partitions" straight after the founding. Those sizes were calculated, and the gain was
     * not measured: see journal/bugs/bug-new-commands-1.md and journal/bugs/bug-new-disks-14.md.
     */
    private static boolean parseHeap(JsonSection in) {
        return switch (in.has("heap") ? in.text("heap") : "safe") {
            case "safe" -> false;
            case "any" -> true;
            default -> throw in.wrong("heap", "must be \"safe\" or \"any\"");
        };
    }

    private static NodeConfig parse(Path file, JsonSection in, int group, int sharers) {
        GroupFiles files = GroupFiles.of(in, group);
        Roster roster = RosterStore.latestOf(
                RosterFile.readSigned(in.path("roster")), files.data(), parseMarkFolder(in, file), files.keys());
        // Without it, anyone could make up a roster around this node's public keys, and sign for every member.
        if (!Digest.of(in.hex("exchange", Digest.BYTES)).equals(roster.exchange())) {
            throw in.wrong(
                    "exchange",
                    "is not the fingerprint of the roster. If it is the one that your member signed, the roster has been"
                            + " replaced: get the right one, and do not copy the fingerprint from this one");
        }
        int lastGroup = in.has("charters") ? Integer.MAX_VALUE : roster.groups().size() - 1;
        List<Integer> listedGroups = GroupFiles.listedIn(in, lastGroup);
        if (group < 0 || group > lastGroup || !(GroupFiles.hasFolders(in) || listedGroups.contains(group))) {
            throw new ConfigException(file + " says nothing of group " + group + ". It lists " + listedGroups + ".");
        }
        Roster grown = in.has("charters") ? CharterFile.addTo(roster, in.path("charters"), group) : roster;
        requireSeat(in, grown, group, files);
        boolean isCandidate = in.flag("joining") && !roster.memberNames().contains(in.text("member"));
        var seat = new Seat(grown, group, isCandidate ? roster.members().size() : in.member("member", roster));
        HeldKeys inUse = isCandidate ? HeldKeys.in(files.keys()) : listedKeys(in, files, seat);
        if (in.flag("joining")) {
            GroupFiles.requireNoKeyLeftOut(in);
        }
        NodeEntry listed = isCandidate
                ? new NodeEntry(inUse.keys.publicKeys(), AS_PROPOSED, AS_PROPOSED)
                : seat.group().node(seat.member());
        Address peerListen = files.listen(in, "peerListen", listed.peerAddress());
        Address clientListen = files.listen(in, "clientListen", listed.clientAddress());
        if (peerListen.equals(clientListen) && !peerListen.equals(AS_PROPOSED)) {
            throw in.wrong("clientListen", "is " + clientListen + ", where peers connect too. A node needs two ports");
        }
        Address httpListen = parseHttpListen(in);
        if (httpListen != null
                && List.of(peerListen.port(), clientListen.port()).contains(httpListen.port())) {
            throw in.wrong("httpListen", "is " + httpListen + ", and peers or clients use that port. Choose another");
        }
        Threads threads = Threads.forCores(Runtime.getRuntime().availableProcessors());
        Scrubber.Rate scrub = in.has("scrub") ? in.section("scrub", NodeConfig::parseScrub) : Scrubber.Rate.DEFAULT;
        return new NodeConfig(
                file,
                in.path("roster"),
                seat,
                in.text("member"),
                inUse.keys,
                files.keys(),
                inUse.file,
                new SecretFile(NodeSecrets.fileBeside(files.keys())),
                files.data(),
                parseMarkFolder(in, file),
                peerListen,
                clientListen,
                httpListen,
                parseConsole(in),
                in.has("ownNodes")
                        ? in.addresses("ownNodes")
                        : httpListen != null && listedGroups.size() > 1
                                ? Collections.nCopies(Collections.max(listedGroups) + 1, httpListen)
                                : List.of(),
                Math.ceilDiv(in.integer("maxClients", 1, 1_000_000, 50_000), sharers),
                parseHeap(in),
                Math.ceilDiv(
                        in.integer("diskMibPerSecond", 1, 100_000, KeepPolicy.DEFAULT_DISK_MIB_PER_SECOND), sharers),
                Duration.ofSeconds(in.integer("handOverSeconds", 0, 600, 15)),
                in.has("threads") ? in.section("threads", threads::overriddenBy) : threads,
                new Scrubber.Rate(scrub.bytesPerSecond() / sharers, scrub.stepBytes(), scrub.rest()),
                in.has("cold")
                        ? in.section("cold", cold -> ColdConfig.parse(cold, in.path("data"), threads.clients()))
                        : null,
                in.has("tuning") ? in.section("tuning", NodeConfig::parseTuning) : Tuning.DEFAULT);
    }

    /**
     * "messages" is off by default. It lets an operator read the contents of messages in the console. It is off because
     * the console has no login: a machine has other users, and a sidecar makes every caller look local. Turn it on
     * where all who can reach the port from this machine may read what the member's app "console" may. The gain was not
     * measured. See journal/a-console-without-a-login.md.
     */
    private static ConsoleAccess parseConsole(JsonSection in) {
        return switch (in.has("console") ? in.text("console") : "headers") {
            case "off" -> ConsoleAccess.OFF;
            case "headers" -> ConsoleAccess.HEADERS;
            case "messages" -> ConsoleAccess.MESSAGES;
            default -> throw in.wrong("console", "must be \"off\", \"headers\" or \"messages\"");
        };
    }

    private static Path parseMarkFolder(JsonSection in, Path file) {
        Path data = in.path("data").toAbsolutePath().normalize();
        if (!in.has("markFolder")) {
            return MarkPlace.ON_THIS_MACHINE.byDefault(
                    data, file.toAbsolutePath().resolveSibling(".").normalize());
        }
        Path folder = in.path("markFolder").toAbsolutePath().normalize();
        if (folder.startsWith(data) || !Files.isDirectory(folder)) {
            throw in.wrong("markFolder", "must be a folder that exists, outside the data folder");
        }
        return folder;
    }

    private static @Nullable Address parseHttpListen(JsonSection in) {
        if (!in.has("httpListen")) {
            return USUAL_HTTP_LISTEN;
        }
        return in.text("httpListen").equals("off") ? null : in.address("httpListen");
    }

    private static void requireSeat(JsonSection in, Roster roster, int group, GroupFiles files) {
        String name = in.text("member");
        for (int epoch = 0; epoch < roster.epoch(); epoch++) {
            int seat = roster.seatHistory().membersIn(epoch).stream()
                    .map(Member::name)
                    .toList()
                    .indexOf(name);
            if (seat >= 0
                    && roster.hasLeft(seat)
                    && roster.seatHistory().lastHolderOf(seat).name().equals(name)) {
                throw new DepartedException(new Seat(roster, group, seat), files.data(), () -> Farewell.keysIn(files));
            } else if (seat >= 0 && !roster.memberName(seat).equals(name)) {
                throw new ConfigException("The members have given the seat of " + name + " to "
                        + roster.seatHistory().lastHolderOf(seat).name()
                        + ", so this node has no part in the exchange. Its data is unchanged. Destroy its key files.");
            }
        }
    }

    /** Those of "keys" and "nextKeys" that the roster lists now. */
    private static HeldKeys listedKeys(JsonSection in, GroupFiles files, Seat seat) {
        List<Path> named = files.next() == null ? List.of(files.keys()) : List.of(files.keys(), files.next());
        List<HeldKeys> held = named.stream()
                // The old file is to be destroyed as soon as the next is in use.
                .filter(file -> file.equals(named.getLast()) || Files.exists(file))
                .map(HeldKeys::in)
                .toList();
        String node = seat.roster().memberName(seat.member()) + " in group " + seat.groupId();
        for (HeldKeys each : held) {
            if (each.keys.publicKeys().equals(seat.group().node(seat.member()).keys())) {
                return each;
            }
        }
        for (KeyPeriod keyPeriod : seat.roster().keyPeriods(seat.groupId(), seat.member())) {
            if (!keyPeriod.isCurrent()
                    && held.stream()
                            .anyMatch(each -> each.keys.signing().verifyingKey().equals(keyPeriod.key()))) {
                throw new ConfigException(
                        "The members retired this key of " + node + " in epoch " + (keyPeriod.through() + 1)
                                + ", so this node cannot run with it. Its data is unchanged. If this machine is to go on, set \"nextKeys\""
                                + " to the new key file and start it again. Destroy the old key file either way.");
            }
        }
        if (held.size() < named.size()) {
            throw in.wrong(
                    "keys",
                    "names a file that is gone, and the roster does not list \"nextKeys\" for " + node
                            + ". If the keys have been changed before, set \"keys\" to the file that is in use since then."
                            + " If the next change has been enacted, run `tally roster update` on this node's roster");
        }
        throw in.wrong(
                "keys",
                "names a key file that is not the one the roster lists for " + node
                        + ". Check \"member\", \"group\" and \"roster\". A new key needs the roster that `tally roster update`"
                        + " writes once the change is enacted");
    }

    private record HeldKeys(Path file, PrivateKeys keys) {
        static HeldKeys in(Path file) {
            return new HeldKeys(file, KeyFile.read(KeyFile.requirePrivate(file)));
        }
    }

    private static Scrubber.Rate parseScrub(JsonSection in) {
        Scrubber.Rate usual = Scrubber.Rate.DEFAULT;
        return new Scrubber.Rate(
                (long) Limits.MIB * in.integer("mibPerSecond", 1, 100_000, (int) (usual.bytesPerSecond() / Limits.MIB)),
                usual.stepBytes(),
                Duration.ofSeconds(duration(in, "restSeconds", usual.rest().toSeconds())));
    }

    private static Tuning parseTuning(JsonSection in) {
        Tuning usual = Tuning.DEFAULT;
        var tuning = new Tuning(
                duration(in, "paceMicros", usual.paceMicros()),
                duration(in, "heartbeatMicros", usual.heartbeatMicros()),
                duration(in, "silenceMicros", usual.silenceMicros()),
                duration(in, "minPatienceMicros", usual.minPatienceMicros()),
                duration(in, "probationMicros", usual.probationMicros()),
                duration(in, "clockToleranceMillis", usual.clockToleranceMillis()),
                usual.uncertifiedBytes());
        if (tuning.silenceMicros() < 2 * tuning.heartbeatMicros()) {
            throw in.wrong("silenceMicros", "must be at least two heartbeats, or healthy peers will be taken for dead");
        }
        return tuning;
    }

    private static long duration(JsonSection in, String name, long usual) {
        return in.has(name) ? in.integer(name, 1, Integer.MAX_VALUE) : usual;
    }
}
