package org.tallystick.config;

import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.roster.Names;

/**
 * A member's word to its app that some topics are encrypted, and whose they are. The app then need not take that from the governance
 * log, of which a quorum could certify a second one.
 *
 * @param names a topic's name, or the beginning of some and then a star
 */
public record SecretTopics(String names, String owner) {
    private static final String ANY_END = "*";

    public SecretTopics {
        Names.require(names.endsWith(ANY_END) ? beginningOf(names) + "x" : names);
        Names.require(owner);
    }

    private static String beginningOf(String names) {
        return names.substring(0, names.length() - ANY_END.length());
    }

    /** A star leaves out the registers of the app's member, which are never encrypted. */
    public boolean covers(String topic, String member) {
        if (!names.endsWith(ANY_END)) {
            return topic.equals(names);
        }
        return topic.startsWith(beginningOf(names))
                && !topic.equals(TopicCreationRules.registersOf(member))
                && !topic.equals(TopicCreationRules.briefRegistersOf(member));
    }

    /** In the words of an error. */
    public String demand() {
        return "this app's profile says that it must be an encrypted topic of " + owner;
    }

    public boolean describes(Topic topic) {
        return topic.isEncrypted() && topic.creator().equals(owner);
    }
}
