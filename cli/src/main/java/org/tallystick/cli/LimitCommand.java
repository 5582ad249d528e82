package org.tallystick.cli;

import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallystick.ledger.governance.AgreedLimits;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.FoundingLimits;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "limit",
        description = "Show the agreed limits and quotas. To change one, see `propose`.",
        synopsisSubcommandLabel = "COMMAND")
final class LimitCommand {
    @Command(description = "List each member's limits, and the rates that it has set for its apps.")
    void list(@Mixin GovernanceOptions governance) {
        governance.show(LimitCommand::tableOf, Table::print);
    }

    private static Table tableOf(Catalog catalog) {
        AgreedLimits limits = catalog.rules();
        var table = new Table("FOR", "LIMIT", "VALUE");
        for (Limit limit : Limit.values()) {
            table.add("(all members)", limit.label(), limit.describe(limits.limit(limit, "")));
        }
        for (Member each : catalog.roster().presentMembers()) {
            String member = each.name();
            for (Limit limit : Limit.values()) {
                if (limits.limit(limit, member) != limits.limit(limit, "")) {
                    table.add(member, limit.label(), limit.describe(limits.limit(limit, member)));
                }
            }
            if (!limits.creatorsOf(member).equals(AppSet.of(member))) {
                table.add(member, "creators", limits.creatorsOf(member));
            }
            for (String app : new TreeSet<>(limits.appBytesOf(member).keySet())) {
                table.add(member + "/" + app, "app-bytes", Limit.RETAINED_BYTES.describe(limits.bytesOf(member, app)));
            }
            for (String app : new TreeSet<>(limits.appRatesOf(member).keySet())) {
                table.add(
                        member + "/" + app,
                        Limit.APP_RATE.label(),
                        Limit.APP_RATE.describe(limits.rateOf(member, app)));
            }
        }
        return table;
    }

    /** One line about what follows from the roster's disk. */
    static String atFounding(Roster roster) {
        return (roster.groups().size() == 1 ? "Each node has a disk of " : "Each group has a disk of ")
                + roster.diskGib()
                + " GiB or more. Until a quorum changes it, each member gets "
                + Stream.of(Limit.RETAINED_BYTES, Limit.PARTITIONS, Limit.MEMBER_RATE)
                        .map(limit -> limit.label() + " " + limit.describe(FoundingLimits.of(limit, roster)))
                        .collect(Collectors.joining(", "))
                + " in each group.";
    }

    static Limit named(String label) {
        return Stream.of(Limit.values())
                .filter(limit -> limit.label().equals(label))
                .findFirst()
                .orElseThrow(() -> new CommandException("There is no limit '" + label + "'. The limits are "
                        + Stream.of(Limit.values()).map(Limit::label).collect(Collectors.joining(", ")) + "."));
    }

    static long parse(Limit limit, String value) {
        try {
            if (limit.isRate()) {
                return Units.BYTES.parse(value.replaceFirst("/s$", ""));
            }
            if (limit.isSize()) {
                return Units.BYTES.parse(value);
            }
            return limit == Limit.RETENTION ? Units.MILLIS.parse(value) : Long.parseLong(value);
        } catch (TypeConversionException e) {
            throw new CommandException("Nothing was proposed: " + e.getMessage() + ".");
        } catch (NumberFormatException e) {
            throw new CommandException("Nothing was proposed: '" + value + "' is not a whole number.");
        }
    }
}
