package org.tallystick.cli;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Option;

/** The mirrors that a new profile names. */
final class MirrorOptions {
    @Option(
            names = "--mirror",
            paramLabel = "MEMBER/APP@HOST:PORT",
            description = "A mirror from which the app takes a backlog. Give it once for each.")
    private List<String> mirrors = new ArrayList<>();

    boolean isEmpty() {
        return mirrors.isEmpty();
    }

    List<MirrorAddress> parse(Roster roster) {
        List<MirrorAddress> all = mirrors.stream().map(MirrorAddress::parse).toList();
        for (MirrorAddress mirror : all) {
            if (!roster.presentNames().contains(mirror.member())) {
                throw new CommandException("--mirror " + mirror + " names no member. The members are "
                        + String.join(", ", roster.presentNames()) + ".");
            }
        }
        return all;
    }
}
