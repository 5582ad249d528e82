package org.tallystick.config;

import java.util.Optional;
import org.tallystick.ledger.crypto.Digest;

/** What an app has learnt of its topics' secrecy, and must still know after a restart. Any number of clients may share one. */
public interface KeyMemory {
    /** For a profile that was not read from a file. */
    KeyMemory NONE = new KeyMemory() {
        @Override
        public Optional<byte[]> load(Digest name) {
            return Optional.empty();
        }

        @Override
        public void store(Digest name, byte[] value) {}
    };

    Optional<byte[]> load(Digest name);

    /** It replaces what was stored under the name. A failure is reported, and stops nothing. */
    void store(Digest name, byte[] value);
}
