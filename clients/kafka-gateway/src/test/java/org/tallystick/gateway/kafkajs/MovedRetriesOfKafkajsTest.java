package org.tallystick.gateway.kafkajs;

import org.tallystick.gateway.habits.UnnamedLibrary;

/** The same stories, with a client whose requests show which library it is. */
class MovedRetriesOfKafkajsTest extends MovedRetriesTest {
    @Override
    UnnamedLibrary library() {
        return UnnamedLibrary.KAFKAJS;
    }
}
