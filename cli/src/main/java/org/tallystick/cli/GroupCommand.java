package org.tallystick.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.tallystick.client.TallyClient;
import org.tallystick.config.CharterFile;
import org.tallystick.config.PublicFiles;
import org.tallystick.config.RosterFile;
import org.tallystick.config.RosterSignature;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "group",
        description = "Add a group of nodes to a running exchange: assemble, sign, combine, add.",
        synopsisSubcommandLabel = "COMMAND")
final class GroupCommand {
    private static final String ROSTER = "Your own copy of the exchange's roster.";
    private static final String OUT = "The file to write.";
    private static final long ASK_AGAIN_MILLIS = 250;

    @Command(description = "1. Anyone: make a draft charter from the new nodes' public files.")
    void assemble(
            @Parameters(
                            index = "0",
                            paramLabel = "NUMBER",
                            description = "The new group's number: how many there are now.")
                    int number,
            @Parameters(
                            index = "1..*",
                            arity = "1..*",
                            paramLabel = "NODE.pub",
                            description = "One for each member, in the roster's order.")
                    List<Path> nodes,
            @Option(names = "--out", paramLabel = "FILE", required = true, description = OUT) Path out) {
        var group = new Group(
                nodes.stream().map(file -> PublicFiles.readNode(file, number)).toList());
        CharterFile.write(NewFiles.require(out), new Charter(number, group, List.of()));
        System.out.println("Wrote " + out + ". Send it to every member to sign.");
    }

    @Command(description = "2. Each member: consent to the draft. Sign only one for each number.")
    void sign(
            @Parameters(paramLabel = "DRAFT") Path file,
            @Option(names = "--roster", paramLabel = "FILE", required = true, description = ROSTER) Path rosterFile,
            @Option(
                            names = "--mine",
                            paramLabel = "FILE",
                            required = true,
                            description = "Your own copy of your new node's public file.")
                    Path mine,
            @Option(
                            names = "--authority",
                            paramLabel = "FILE",
                            required = true,
                            description = "Your member's authority key.")
                    Path authorityFile,
            @Option(names = "--out", paramLabel = "FILE", required = true, description = OUT) Path out) {
        Roster roster = RosterFile.read(rosterFile);
        Charter draft = CharterFile.read(file).draftFor(roster);
        SigningKey authority = RosterCommand.readAuthority(authorityFile);
        int member = GovernanceOptions.memberOf(authority, authorityFile, roster);
        if (draft.group().size() != roster.generation().size()
                || !draft.group()
                        .node(roster.generation().placeOf(member))
                        .equals(PublicFiles.readNode(mine, draft.number()))) {
            throw new CommandException(
                    "The draft does not have " + mine + " in the place of " + roster.memberName(member)
                            + ", so nothing was signed. Send that file again to whoever assembled it, and tell the other members.");
        }
        if (draft.number() >= roster.groups().size() && draft.reusesAKeyOf(roster)) {
            throw new CommandException(
                    "Nothing was signed, because one of the draft's keys is already in the roster, or has been retired."
                            + " Each member makes new ones with `tally keys node`.");
        }
        RosterSignature.sign(roster, draft, member, authority).write(NewFiles.require(out), roster);
        System.out.println(
                "Signed for group " + draft.number() + ". Send " + out + " to whoever will combine the signatures.");
    }

    @Command(description = "3. Anyone: join the draft and every member's signature into the charter.")
    void combine(
            @Parameters(index = "0", paramLabel = "DRAFT") Path file,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "SIGNATURE", description = "One for each member.")
                    List<Path> files,
            @Option(names = "--roster", paramLabel = "FILE", required = true, description = ROSTER) Path rosterFile,
            @Option(
                            names = "--charters",
                            paramLabel = "DIR",
                            required = true,
                            description = "The folder to write group-N.json into.")
                    Path folder) {
        Roster roster = RosterFile.read(rosterFile);
        Charter draft = CharterFile.read(file).draftFor(roster);
        var signatures = new TreeMap<Integer, Signature>();
        files.stream()
                .map(each -> CharterFile.readSignature(each, roster, draft))
                .forEach(signed -> signatures.put(signed.member(), signed.signature()));
        List<Integer> missing = roster.seats()
                .boxed()
                .filter(member -> !signatures.containsKey(member))
                .toList();
        if (!missing.isEmpty()) {
            throw new CommandException("Nothing was written, because every member must sign. Still missing: "
                    + SafeText.memberNames(roster, missing) + ".");
        }
        Path out = NewFiles.require(CharterFile.pathIn(folder, draft.number()));
        CharterFile.write(out, draft.with(List.copyOf(signatures.values())));
        System.out.println("Wrote " + out + ". Send it to every member, which then starts its new node.");
    }

    @Command(description = "4. Anyone, once the new nodes run: put the charter in the governance log.")
    void add(@Parameters(paramLabel = "CHARTER") Path file, @Mixin ProfileOptions profile) throws InterruptedException {
        Charter charter = CharterFile.read(file);
        try (TallyClient client = profile.connect()) {
            client.addGroup(charter).join();
            long deadline = System.nanoTime() + profile.timeout().toNanos();
            while (!client.hasQuorum(charter.number()).join()) {
                if (System.nanoTime() - deadline >= 0) {
                    throw new CommandException("Group " + charter.number()
                            + " is in the exchange, but takes no message yet: no quorum of its nodes says that it is"
                            + " current. Topics that are placed there wait for them. Nothing needs to be sent again."
                            + " See to those nodes, and run `tally status` until it succeeds.");
                }
                Thread.sleep(ASK_AGAIN_MILLIS);
            }
            System.out.println("Group " + charter.number() + " is in the exchange, and takes new topics.");
        }
    }
}
