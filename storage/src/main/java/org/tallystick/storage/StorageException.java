package org.tallystick.storage;


/** The store cannot be opened or written. The message is for the operator, and the node must stop. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String description) {
        super(description);
    }

    public StorageException(String description, Throwable cause) {
        super(description, cause);
    }
}
