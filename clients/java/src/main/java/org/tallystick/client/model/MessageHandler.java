package org.tallystick.client.model;

/** Takes a subscriber's messages on the client's thread, in order within each partition. It must not block. */
public interface MessageHandler {
    void onMessage(Message message);

    /** Comes in its place among the partition's messages. Reading goes on after it. */
    default void onGap(Gap gap) {
        onError(new ClientException(gap));
    }

    /** Comes in the place of a message that {@linkplain ClientException#unreadable cannot be opened}. Reading goes on after it. */
    default void onUnreadable(ClientException error) {
        onError(error);
    }

    /**
     * Unless it is a gap, an unreadable message or an {@linkplain Failure#UNCONFIRMED unconfirmed position}, reading of a partition or
     * topic has stopped, until the application seeks again.
     */
    default void onError(ClientException error) {
        System.getLogger(MessageHandler.class.getName()).log(System.Logger.Level.ERROR, error.getMessage());
    }
}
