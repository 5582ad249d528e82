package org.tallystick.checker.history;

/**
 * One message as a client saw it. The publishing side fills this in from what it knows itself, never from the
 * library's answer; the reading side fills it in from what the library delivered.
 *
 * @param partition any number from 0 that names the partition across all topics of the run
 * @param publisher the {@link Fingerprint} of the publisher's encoded ID, or of its app's name if that is unique in the run.
 *     A publisher whose IDs expire has a label of its own instead, and writes that and its count into the content
 * @param sequence how many messages this publisher handed over for this partition before this one
 * @param content see {@link Fingerprint#ofContent}
 */
public record ObservedMessage(int partition, long publisher, long sequence, long content) {
    public ObservedMessage {
        publisher &= Fingerprint.MASK;
        content &= Fingerprint.MASK;
    }
}
