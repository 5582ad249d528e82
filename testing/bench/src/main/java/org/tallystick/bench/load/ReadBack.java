package org.tallystick.bench.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.bench.broker.BenchTarget;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.machine.Tasks;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.checker.history.Recorder;

/** Reads the whole log from one member alone, into the history. The checker compares it with what clients saw. */
public final class ReadBack {
    private ReadBack() {}

    /**
     * Reads from all these members at once, each through clients of its own.
     *
     * @return those that did not serve all that clients saw, which the checker will count as a loss
     */
    public static List<Integer> fromEach(RunFolder folder, BenchTarget target, List<Integer> members, int threads)
            throws IOException, InterruptedException {
        try (ExecutorService readers = Executors.newCachedThreadPool()) {
            List<Future<Boolean>> readings = members.stream()
                    .map(member ->
                            readers.submit(() -> run(folder, target, member, Math.ceilDiv(threads, members.size()))))
                    .toList();
            var incomplete = new ArrayList<Integer>();
            for (int i = 0; i < members.size(); i++) {
                if (!Tasks.result(readings.get(i))) {
                    incomplete.add(members.get(i));
                }
            }
            return incomplete;
        }
    }

    private static boolean run(RunFolder folder, BenchTarget target, int member, int threads)
            throws IOException, InterruptedException {
        var layout = new RunLayout(folder.plan().workload());
        var ends = new long[layout.partitionCount()];
        for (LoadResult load : folder.loadResults()) {
            Arrays.setAll(ends, partition -> Math.max(ends[partition], load.ends()[partition]));
        }
        var options = new BenchClients.Options(
                layout.topics(), folder.plan().encrypted(), true, threads, LoadProcess.PUBLISHER_BUFFER_BYTES);
        try (BenchClients clients = target.openClients(folder.exchange(), options);
                Recorder history = Recorder.create(folder.results(), "read-back-" + member)) {
            return clients.readBack(member, ends, new BenchSubscriber.Listener() {
                @Override
                public void delivered(BenchSubscriber.Delivery delivery) {
                    history.readBack(
                            member,
                            SubscriberLoad.recorded(delivery),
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
