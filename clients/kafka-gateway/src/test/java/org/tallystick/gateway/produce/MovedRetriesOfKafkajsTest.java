package org.tallystick.gateway.produce;

/** The same stories, with a client whose requests show which library it is. */
class MovedRetriesOfKafkajsTest extends MovedRetriesTest {
    @Override
    UnnamedLibrary library() {
        return UnnamedLibrary.KAFKAJS;
    }
}
