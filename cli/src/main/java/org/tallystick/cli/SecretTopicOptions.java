package org.tallystick.cli;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.config.SecretTopics;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Option;

/** The topics that a new profile knows to be encrypted. */
final class SecretTopicOptions {
    @Option(
            names = "--secret-topic",
            paramLabel = "NAME[=OWNER]",
            description =
                    "The app refuses this topic unless it is encrypted and has that owner, whatever a quorum says. NAME may end in a star. Default owner: your member. May be repeated.")
    private List<String> given = new ArrayList<>();

    boolean isEmpty() {
        return given.isEmpty();
    }

    List<SecretTopics> parse(Roster roster, int member) {
        var topics = new ArrayList<SecretTopics>();
        for (String one : given) {
            String[] parts = one.split("=", 2);
            String owner = parts.length == 2 ? parts[1] : roster.memberName(member);
            if (!roster.memberNames().contains(owner)) {
                throw new CommandException("--secret-topic " + one + " names no member as the owner.");
            }
            topics.add(new SecretTopics(parts[0], owner));
        }
        return topics;
    }
}
