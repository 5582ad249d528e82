package org.tallystick.storage.device;

/** The store cannot be opened or written. The message is for the operator, and the node must stop. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String description) {
        super(description);
    }

    public StorageException(String description, Throwable cause) {
        super(description, cause);
    }

    public static StorageException cannotUse(String folder, Exception cause) {
        if (cause instanceof DamagedIndexException) {
            return new StorageException("""
                    The index in the data folder %s is damaged (%s).
                    The node stops. Nothing is lost, and the other members carry on.
                    Start the node again, and it rebuilds the index from its history files. Check the disk.\
                    """.formatted(folder, cause.getMessage()), cause);
        }
        if (cause instanceof LostNameException lost) {
            return new StorageException("""
                    %s was replaced, moved or deleted while this node ran, so a restart would not find what it writes.
                    The node stops. Let no tool rewrite files in the data folder of a running node. Start it again once the folder is complete.
                    If the folder then lacks any of its votes, it counts as restored, and the node catches up before it votes again.\
                    """.formatted(lost.getFile()), cause);
        }
        return new StorageException("""
                Cannot write or read the data folder %s (%s).
                The node stops. Nothing that it acknowledged or voted for is lost, and the other members carry on.
                Free some space, or check the disk and its permissions, and start the node again.
                Do not delete journal or state files: they hold the votes that this node has cast.\
                """.formatted(folder, cause), cause);
    }
}
