package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.KeyFile;
import org.tallystick.config.MemberFile;
import org.tallystick.config.RosterFile;
import org.tallystick.config.RosterSignature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "roster",
        description =
                "Found an exchange with other organizations (member, assemble, inspect, sign, combine), and change it later.",
        subcommands = {
            RosterChangeCommands.Enact.class,
            RosterChangeCommands.Update.class,
            RosterChangeCommands.Status.class
        },
        synopsisSubcommandLabel = "COMMAND")
final class RosterCommand {
    private static final String AUTHORITY = "Your member's authority key.";
    private static final String MINE = "Your own copy of your member file.";
    private static final String OUT = "The file to write.";

    @Command(description = "1. Each member: write the public file that the others need from it.")
    void member(
            @Parameters(index = "0", paramLabel = "NAME", description = "The member's name.") String name,
            @Parameters(
                            index = "1..*",
                            arity = "1..*",
                            paramLabel = "NODE.pub",
                            description =
                                    "Its nodes' public files. Those that name no group go in the order of their groups.")
                    List<Path> nodes,
            @Option(names = "--authority", paramLabel = "FILE", required = true, description = AUTHORITY)
                    Path authorityFile,
            @Option(names = "--out", paramLabel = "FILE", required = true, description = OUT) Path out) {
        var member = new Member(name, readAuthority(authorityFile).verifyingKey());
        new MemberFile(member, NodeFiles.fromGroupZero(nodes)).write(NewFiles.require(out));
        System.out.println("Wrote " + out + ". It holds no secret. Keep a copy, and send it to the other members.");
    }

    @Command(description = "2. Anyone: make a draft roster from all the member files.")
    void assemble(
            @Parameters(index = "0", paramLabel = "NAME", description = "The exchange's name.") String name,
            @Parameters(
                            index = "1..*",
                            arity = "1..*",
                            paramLabel = "MEMBER_FILE",
                            description = "One for each member. Their order is part of the fingerprint.")
                    List<Path> members,
            @Option(
                            names = "--disk",
                            paramLabel = "SIZE",
                            converter = Units.Disk.class,
                            defaultValue = MemberFile.USUAL_DISK_GIB + "GiB",
                            description =
                                    "The smallest disk of any node. Its groups divide it, and the members' limits are set to fit that. Default: 1TiB.")
                    int diskGib,
            @Option(names = "--out", paramLabel = "FILE", required = true, description = OUT) Path out) {
        List<MemberFile> files = members.stream().map(MemberFile::read).toList();
        Roster roster = MemberFile.assemble(name, diskGibOfAGroup(diskGib, files), files);
        RosterFile.write(NewFiles.require(out), roster);
        System.out.println("Wrote " + out + ". Send it to every member to inspect and sign.");
        int groups = roster.groups().size();
        if (files.stream().anyMatch(file -> file.nodes().size() > groups)) {
            System.out.println(
                    "It has " + SafeText.count(groups, "group") + ", because there are keys for no more from "
                            + files.stream()
                                    .filter(file -> file.nodes().size() == groups)
                                    .map(file -> file.member().name())
                                    .collect(Collectors.joining(", "))
                            + ". The others' further keys stay unused.");
        }
        System.out.println(LimitCommand.atFounding(roster));
    }

    /** The groups that have one host share its disk, and the members' limits hold in each (P9). */
    private static int diskGibOfAGroup(int diskGib, List<MemberFile> files) {
        int groups = MemberFile.groupsOfAll(files);
        long sharers = files.stream()
                .flatMap(file -> file.nodes().stream()
                        .limit(groups)
                        .collect(
                                Collectors.groupingBy(node -> node.peerAddress().host(), Collectors.counting()))
                        .values()
                        .stream())
                .reduce(1L, Math::max);
        if (diskGib / sharers < Roster.MIN_DISK_GIB) {
            throw new CommandException(
                    "Nothing was written, because " + sharers + " groups share one machine, and each needs "
                            + Roster.MIN_DISK_GIB + " GiB of its disk. Have that member make keys for fewer groups.");
        }
        return (int) (diskGib / sharers);
    }

    @Command(description = "3. Each member: show a roster, who has signed it, and the fingerprint to compare.")
    void inspect(
            @Parameters(paramLabel = "ROSTER", description = "A draft, or a signed roster.") Path file,
            @Option(names = "--mine", paramLabel = "FILE", description = MINE + " Exits 1 if the roster differs.")
                    @Nullable
                    Path mine) {
        RosterFile draft = RosterFile.readDraft(file);
        Roster roster = draft.roster();
        System.out.println(
                "Exchange " + roster.name() + ": " + roster.generation().size() + " members, of which "
                        + roster.group(0).maxFaulty() + " may fail or lie. It has "
                        + SafeText.count(roster.groups().size(), "group") + ".");
        System.out.println(
                roster.diskGib() == Roster.NO_DISK_STATED
                        ? "It states no disk, so nothing keeps one member from filling the disks."
                        : LimitCommand.atFounding(roster));
        for (int member = 0; member < roster.members().size(); member++) {
            if (roster.hasSeat(member)) {
                print(draft, member);
            } else {
                System.out.println("\n" + roster.lastNameOf(member) + " left in epoch "
                        + roster.seatHistory().departureOf(member).orElseThrow() + ", and its seat is vacant.");
            }
        }
        if (mine != null) {
            MemberFile own = MemberFile.read(mine);
            System.out.println("\nThe keys and addresses of " + roster.memberName(own.placeIn(roster))
                    + " are exactly those in " + mine + ".");
            if (own.nodes().size() > roster.groups().size()) {
                System.out.println(
                        "That file has keys for " + own.nodes().size() + " groups, and the exchange is founded with "
                                + roster.groups().size() + ". Check that this is what the smallest machine calls for.");
            }
        }
        if (roster.epoch() > 0) {
            System.out.println(
                    "\nThis is epoch " + roster.epoch() + ". The file proves each change since the founding.");
        }
        System.out.println("\nAddresses:   " + draft.addressesHash());
        System.out.println("Fingerprint: " + roster.exchange());
    }

    @Command(description = "4. Each member: sign the draft, once all the others have told you the same fingerprint.")
    void sign(
            @Parameters(paramLabel = "ROSTER", description = "The draft.") Path file,
            @Option(
                            names = "--fingerprint",
                            paramLabel = "HASH",
                            required = true,
                            description = "As each of the other members has told it to you in person.")
                    String fingerprint,
            @Option(names = "--mine", paramLabel = "FILE", required = true, description = MINE) Path mine,
            @Option(names = "--authority", paramLabel = "FILE", required = true, description = AUTHORITY)
                    Path authorityFile,
            @Option(names = "--out", paramLabel = "FILE", required = true, description = OUT) Path out) {
        Roster roster = RosterFile.readDraft(file).roster();
        if (!roster.exchange().toString().equalsIgnoreCase(fingerprint.replace(" ", ""))) {
            throw new CommandException(
                    file + " does not have that fingerprint, so nothing was signed. Check for a typing"
                            + " mistake. If there is none, you were sent another roster than the others were: tell them.");
        }
        RosterSignature.sign(roster, MemberFile.read(mine), readAuthority(authorityFile))
                .write(NewFiles.require(out), roster);
        System.out.println(
                "Wrote " + out + ". Send it to whoever will combine the signatures. Your nodes' configuration needs:"
                        + "\n  \"exchange\": \"" + roster.exchange() + "\"");
    }

    @Command(description = "5. Anyone: join the draft and every member's signature into the roster that nodes accept.")
    void combine(
            @Parameters(index = "0", paramLabel = "ROSTER", description = "The draft.") Path file,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "SIGNATURE", description = "One for each member.")
                    List<Path> signatures,
            @Option(names = "--out", paramLabel = "FILE", required = true, description = OUT) Path out) {
        Roster roster = RosterFile.readDraft(file).roster();
        var signed = new RosterFile(
                roster,
                signatures.stream()
                        .map(signature -> RosterSignature.read(signature, roster))
                        .toList());
        if (!signed.yetToSign().isEmpty()) {
            throw new CommandException("Nothing was written, because every member must sign. Still missing: "
                    + String.join(", ", signed.yetToSign()) + ".");
        }
        signed.write(NewFiles.require(out));
        System.out.println(
                "Wrote " + out + ", signed by all. Send it to every member, to inspect and to compare its addresses.");
    }

    @Command(
            description =
                    "A future member: accept its seat, once its nodes have caught up. Nobody can enact the seat before.")
    void accept(
            @Option(
                            names = "--roster",
                            paramLabel = "FILE",
                            required = true,
                            description = "Any copy of the exchange's roster.")
                    Path rosterFile,
            @Option(names = "--authority", paramLabel = "FILE", required = true, description = AUTHORITY)
                    Path authorityFile,
            @Option(names = "--out", paramLabel = "FILE", required = true, description = OUT) Path out)
            throws IOException {
        Roster roster = RosterFile.readSigned(rosterFile);
        SigningKey authority = readAuthority(authorityFile);
        if (roster.hasEverListed(authority.verifyingKey())) {
            throw new CommandException("Nothing was written, because " + authorityFile
                    + " is or was a member's key. Only a future member accepts a seat.");
        }
        Files.write(
                NewFiles.require(out),
                Enactment.acceptance(roster.exchange(), authority).encode());
        System.out.println(
                "Wrote " + out + ", for the exchange " + roster.exchange()
                        + ". Send it to a member only once each of your nodes"
                        + " says that it has caught up. From then on any member can enact the seat, and the others need your votes.");
    }

    static SigningKey readAuthority(Path file) {
        return KeyFile.readAuthority(KeyFile.requirePrivate(file));
    }

    private static void print(RosterFile draft, int member) {
        Roster roster = draft.roster();
        String name = roster.memberName(member);
        boolean isFounder = roster.isHeldByAFounder(member);
        System.out.println("\n" + name
                + (!isFounder
                        ? ", joined later"
                        : draft.yetToSign().contains(name) ? ", yet to sign" : ", has signed"));
        System.out.println("  authority key  " + roster.members().get(member).authority());
        for (int group = 0; group < roster.groups().size(); group++) {
            NodeEntry node = roster.group(group).node(member);
            // An address is another member's text, and could otherwise redraw the screen.
            System.out.println(SafeText.printable("  node in group " + group + ": peers " + node.peerAddress()
                    + ", clients " + node.clientAddress()));
            System.out.println("    signing key    " + node.keys().signing());
            System.out.println("    agreement key  " + node.keys().agreement());
        }
    }
}
