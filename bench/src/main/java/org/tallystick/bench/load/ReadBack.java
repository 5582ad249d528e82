package org.tallystick.bench.load;

import java.io.IOException;
import java.util.Arrays;
import org.tallystick.bench.broker.Clients;
import org.tallystick.bench.broker.Subscriber;
import org.tallystick.bench.broker.Target;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.schedule.Layout;
import org.tallystick.checker.history.Recorder;

/** Reads the whole log from one member alone, into the history. The checker compares it with what clients saw. */
public final class ReadBack {
    private ReadBack() {}

    /** Returns false if the member did not serve all that clients saw, which the checker will count as a loss. */
    public static boolean run(RunFolder folder, Target target, int member, int threads)
            throws IOException, InterruptedException {
        var layout = new Layout(folder.plan().workload());
        var ends = new long[layout.partitionCount()];
        for (LoadResult load : folder.loadResults()) {
            Arrays.setAll(ends, partition -> Math.max(ends[partition], load.ends()[partition]));
        }
        var options = new Clients.Options(layout.topics(), true, threads, LoadProcess.PUBLISHER_BUFFER_BYTES);
        try (Clients clients = target.openClients(folder.exchange(), options);
                Recorder history = Recorder.create(folder.results(), "read-back-" + member)) {
            return clients.readBack(member, ends, new Subscriber.Listener() {
                @Override
                public void delivered(Subscriber.Delivery delivery) {
                    history.readBack(
                            member,
                            Reading.recorded(delivery),
                            delivery.offset(),
                            Observations.fingerprint(delivery.chainHash()));
                }

                @Override
                public void gap(int partition, long from, long to) {
                    history.readBackGap(member, partition, to, System.currentTimeMillis());
                }

                @Override
                public void failed(Throwable cause) {
                    System.err.println("Reading from member " + member + " failed: " + cause);
                }
            });
        }
    }
}
