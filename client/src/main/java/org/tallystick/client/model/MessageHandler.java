package org.tallystick.client.model;

/** Takes a subscriber's messages on the client's thread, in order within each partition. It must not block. */
public interface MessageHandler {
    void onMessage(Message message);

    /** Reading of a partition or topic has stopped, until the application seeks or subscribes again. */
    default void onError(ClientException error) {
        System.getLogger(MessageHandler.class.getName()).log(System.Logger.Level.ERROR, error.getMessage());
    }
}
