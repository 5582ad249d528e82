package org.tallystick.fuzz.subject;

import java.util.Arrays;
import java.util.List;
import org.tallystick.ledger.codec.ByteWriter;

/** Something to fuzz. Any exception that leaves {@link #run} is a find, so it catches only those that are promised. */
public interface Subject {
    /** Good inputs to start from. They are made by the real code, so they follow its formats as those change. */
    List<byte[]> seeds() throws Exception;

    void run(byte[] input) throws Exception;

    /** An input whose first byte chooses among several decoders. */
    static byte[] choosing(int choice, byte[] rest) {
        return new ByteWriter().u8(choice).raw(rest).toArray();
    }

    static int choiceOf(byte[] input, int choices) {
        return input.length == 0 ? 0 : (input[0] & 0xff) % choices;
    }

    static byte[] restOf(byte[] input) {
        return Arrays.copyOfRange(input, Math.min(1, input.length), input.length);
    }

    static void require(boolean condition, String broken) {
        if (!condition) {
            throw new AssertionError(broken);
        }
    }
}
