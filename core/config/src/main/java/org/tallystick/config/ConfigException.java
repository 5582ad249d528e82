package org.tallystick.config;

/** A file is missing or wrong. The message names the file and says what to change; show it without a stack trace. */
public class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }
}
