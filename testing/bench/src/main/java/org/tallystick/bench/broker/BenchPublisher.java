package org.tallystick.bench.broker;

import org.jspecify.annotations.Nullable;

/** One publisher of one topic. Called from one thread, which serves many others too and so must never be blocked. */
public interface BenchPublisher {
    /** The identity under which subscribers are shown its messages, if the target has such a thing. */
    default byte @Nullable [] id() {
        return null;
    }

    /**
     * Hands a message to the client library, which then retries it until it is acknowledged.
     *
     * @return false if the library has no room; the message then took no sequence number
     */
    boolean offer(int partition, byte @Nullable [] key, byte[] value, Outcome outcome);

    /**
     * Publishes an acknowledged message again, under its original sequence number.
     *
     * @return false if the library has no room
     */
    boolean resend(int partition, long sequence, byte @Nullable [] key, byte[] value, Outcome outcome);

    /** Told the fate of one message, once, on any thread. */
    interface Outcome {
        /**
         * @param sequence the message's number in this publisher and partition, from 0
         * @param chainHash the hash of the batch that holds it, if the target has such a thing
         */
        void acknowledged(long sequence, long offset, byte @Nullable [] chainHash);

        /** Whether this message is in the sample whose receipts the checker verifies. */
        boolean wantsReceipt();

        /** The saved form of the receipt, if it is wanted and the target has one. */
        void receipt(long offset, byte[] chainHash, byte[] saved);

        /** The library has proof that the message was logged, but it has been deleted since, and its offset with it. */
        void expired(Throwable proof);

        /** The library gave up on a message that it had accepted. */
        void failed(Throwable cause);
    }
}
