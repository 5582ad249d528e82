package org.tallystick.simulator.machine;

import java.util.IdentityHashMap;

/** What one machine has sent to other nodes, and been sent by apps, over all its restarts. */
public final class NetworkCosts {
    private final IdentityHashMap<SimulatedMachine, OneWayLink> links = new IdentityHashMap<>();
    private long bytesFromApps;
    private long messages;
    private long bytes;

    OneWayLink linkTo(SimulatedMachine receiver) {
        return links.computeIfAbsent(receiver, _ -> new OneWayLink());
    }

    void onSent(SimulatedMachine to, int sizeBytes) {
        OneWayLink link = linkTo(to);
        link.isInUse = true;
        link.bytesSent += sizeBytes;
        messages++;
        bytes += sizeBytes;
    }

    void onRequest(int sizeBytes) {
        bytesFromApps += sizeBytes;
    }

    public long bytesTo(SimulatedMachine receiver) {
        return linkTo(receiver).bytesSent;
    }

    public long bytesFromApps() {
        return bytesFromApps;
    }

    /** How many nodes it has ever sent anything to, or been asked by. */
    public int neighbours() {
        return (int) links.values().stream().filter(link -> link.isInUse).count();
    }

    void onAskedBy(SimulatedMachine child) {
        linkTo(child).isInUse = true;
    }

    public long messages() {
        return messages;
    }

    public long bytes() {
        return bytes;
    }
}
