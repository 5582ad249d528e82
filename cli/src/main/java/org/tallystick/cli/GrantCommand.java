package org.tallystick.cli;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetGuestRight;
import org.tallystick.ledger.roster.Names;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "grant",
        description = {
            "Give a guest rights that your member has, or take them back. It takes no vote, and succeeds once every group has it.",
            "With neither --publish nor --read, it lists what is granted."
        })
final class GrantCommand implements Runnable {
    @Parameters(
            paramLabel = "MEMBER/APP",
            description = "A guest, from `tally credential issue --guest`. MEMBER alone lists all of its guests.")
    private String guest = "";

    @Option(names = "--publish", paramLabel = "TOPIC", split = ",", description = "Topics to which it may publish.")
    private List<String> publishing = List.of();

    @Option(
            names = "--read",
            paramLabel = "TOPIC",
            split = ",",
            description = "Topics that it may read, with their whole history.")
    private List<String> reading = List.of();

    @Option(
            names = "--take-back",
            description = "End those rights. To end them all for good, see `tally credential revoke`.")
    private boolean takesBack;

    @Mixin
    private ProposalOptions proposal = new ProposalOptions();

    @Override
    public void run() {
        String[] name = guest.split("/", 2);
        Stream.of(name).forEach(Names::require);
        if (publishing.isEmpty() && reading.isEmpty() && !takesBack) {
            proposal.governance()
                    .show(
                            catalog -> {
                                ProfileOptions.memberNamed(catalog.roster(), name[0]);
                                return tableOf(
                                        catalog,
                                        grant -> grant.member().equals(name[0])
                                                && (name.length == 1
                                                        || grant.app().equals(name[1])));
                            },
                            Table::print);
            return;
        }
        if (name.length == 1 || (publishing.isEmpty() && reading.isEmpty())) {
            throw new CommandException(
                    "Nothing was done. Name the guest as MEMBER/APP, and its topics with --publish or --read.");
        }
        if (proposal.hasAValidityWithoutUse()) {
            throw new CommandException(
                    "Nothing was done. A grant has no end of its own: it lasts until it is taken back, or the guest's credential expires."
                            + " Give --valid-for to `tally credential issue`.");
        }
        List<Change> changes = Stream.of(Right.values())
                .flatMap(right -> (right == Right.PUBLISH ? publishing : reading)
                        .stream()
                                .distinct()
                                .<Change>map(topic -> new SetGuestRight(name[0], name[1], topic, right, !takesBack)))
                .toList();
        proposal.propose((catalog, member) -> {
            if (!member.equals(name[0])) {
                throw new CommandException("Nothing was done. That is the authority key of " + member + ", and only "
                        + name[0] + " decides on its guests.");
            }
            if (!takesBack
                    && !CredentialCommand.refuseTheOtherKindsName(
                            true, name[1], proposal.governance().authorityFile(), catalog.roster(), member)) {
                System.err.println(
                        "Warning: no credential of " + guest
                                + " is recorded beside this authority key. If the name is a slip, repeat this with --take-back.");
            }
            return changes;
        });
    }

    static Table tableOf(Catalog catalog, Predicate<SetGuestRight> isWanted) {
        var table = new Table("GUEST", "RIGHT", "TOPIC", "STATE");
        catalog.guests()
                .grants()
                .filter(isWanted)
                .forEach(grant -> table.add(
                        grant.member() + "/" + grant.app(),
                        grant.right().name().toLowerCase(Locale.ROOT),
                        grant.topic(),
                        Optional.ofNullable(grant.whyVoidIn(catalog))
                                .map(why -> "void, because " + why)
                                .orElse("granted")));
        return table;
    }
}
