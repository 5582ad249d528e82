package org.tallystick.bench.folder;

/**
 * A load process's running totals, for the progress bar and for ending the run once nothing more is awaited.
 *
 * @param owed deliveries that its acknowledged messages call for, in any process
 * @param received messages that its subscribers were given, or told were deleted
 * @param published whether its publishers have nothing left to send or to wait for
 */
public record LoadStatus(
        int connected, int clients, long acknowledged, long dropped, long owed, long received, boolean published) {
    public static final LoadStatus NONE = new LoadStatus(0, 0, 0, 0, 0, 0, true);

    public LoadStatus plus(LoadStatus other) {
        return new LoadStatus(
                connected + other.connected,
                clients + other.clients,
                acknowledged + other.acknowledged,
                dropped + other.dropped,
                owed + other.owed,
                received + other.received,
                published && other.published);
    }
}
