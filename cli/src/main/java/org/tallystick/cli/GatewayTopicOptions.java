package org.tallystick.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.tallystick.gateway.app.TimestampLead;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.roster.Names;
import picocli.CommandLine.Option;

/** The options by which a gateway's operator says how topics are made, shared and served. */
final class GatewayTopicOptions {
    // Empty by default, because a rival could create a topic that an app is about to use as its own. List a name once
    // `tally topic list` shows the owner and the terms that you expect. See journal/private-topics.md.
    @Option(
            names = "--common-topics",
            paramLabel = "NAME",
            split = " *, *",
            splitSynopsisLabel = ",",
            description =
                    "Other members' topics to serve although their names do not begin with MEMBER. '*' is all. Default: none.")
    private List<String> commonTopics = new ArrayList<>();

    @Option(
            names = "--publishers",
            paramLabel = "[USER=]LIST",
            description =
                    "Who may publish to the topics that this user, or any, creates without a list. May be repeated. Default: its member's apps."
                            + AudienceConverter.HELP)
    private List<String> publishers = new ArrayList<>();

    @Option(names = "--readers", paramLabel = "[USER=]LIST", description = "The same for who may read them.")
    private List<String> readers = new ArrayList<>();

    // It keeps the apps' messages from the other members. It is off by default, because the member must have
    // announced its key, and must never lose its authority key. See journal/encrypted-topics.md.
    @Option(names = "--encrypted", description = "Encrypt every topic that its apps create.")
    private boolean encrypts;

    // It lets a framework go on with a topic that it made before it read an encrypted one. It is empty by default,
    // because every member can read such a topic. See journal/bugs/bug-kc-7.md.
    @Option(
            names = "--plain-topics",
            paramLabel = "NAME",
            split = " *, *",
            splitSynopsisLabel = ",",
            description =
                    "Plain topics into which frameworks may copy encrypted records and connectors' settings. Default: none.")
    private List<String> plainTopics = new ArrayList<>();

    // It lets apps go on with a topic in which the library and Kafka's clients disagree about a key's partition. It is
    // empty by default, because a join misses matches there without an error. List a topic if only Kafka's clients
    // publish to it, or no app counts on a key's partition. See journal/bugs/bug-conn-1601.md.
    @Option(
            names = "--old-encrypted-topics",
            paramLabel = "NAME",
            split = " *, *",
            splitSynopsisLabel = ",",
            description =
                    "Encrypted topics of several partitions to serve although they are from before level 4. '*' is all. Default: none.")
    private List<String> oldEncryptedTopics = new ArrayList<>();

    // It lets apps run that count on Kafka's auto.create.topics.enable. It is off by default, because a mistyped name
    // then makes a topic that only a quorum can delete. Turn it on for tests. See journal/kafkas-toolbox.md.
    @Option(
            names = "--auto-create-topics",
            paramLabel = "PARTITIONS",
            arity = "0..1",
            fallbackValue = "1",
            description =
                    "Create a topic when a client first asks for it, with one partition or this many. Default: none is created.")
    private int partitionsOnFirstUse;

    @Option(
            names = "--timestamp-lead",
            paramLabel = "AGE",
            converter = Units.Age.class,
            description =
                    "How far ahead a record's timestamp may be. A look-up by time reads that much more of the log. Default: 1h.")
    private long timestampLeadMillis = TimestampLead.DEFAULT.millis();

    TopicPolicy policy(boolean hasUsers) {
        if (partitionsOnFirstUse < 0 || partitionsOnFirstUse > CreateTopic.MAX_PARTITIONS) {
            throw new CommandException("--auto-create-topics takes 1 to 10000 partitions.");
        }
        Stream.concat(commonTopics.stream(), oldEncryptedTopics.stream())
                .filter(name -> !name.equals(TopicPolicy.ALL))
                .forEach(Names::require);
        plainTopics.forEach(Names::require);
        return new TopicPolicy(
                Set.copyOf(commonTopics),
                byUser("--publishers", publishers, hasUsers),
                byUser("--readers", readers, hasUsers),
                encrypts,
                Set.copyOf(plainTopics),
                Set.copyOf(oldEncryptedTopics),
                partitionsOnFirstUse,
                new TimestampLead(timestampLeadMillis));
    }

    private static Map<String, AppSet> byUser(String option, List<String> given, boolean hasUsers) {
        var lists = new HashMap<String, AppSet>();
        for (String text : given) {
            int equals = text.indexOf('=');
            if (equals >= 0 && !hasUsers) {
                throw new CommandException(option + " names a user, but a gateway without --users has none.");
            }
            String user =
                    equals < 0 ? TopicPolicy.ALL : text.substring(0, equals).strip();
            if (lists.put(user, AppSet.parse(text.substring(equals + 1))) != null) {
                throw new CommandException(option + " is given twice for the same user. Give one list, with commas.");
            }
        }
        return lists;
    }
}
