package org.tallystick.stories.rig;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Workload;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.simulator.world.World;

/** What became of every message of one story. Times are seconds from the start of its traffic, and delays milliseconds. */
public final class Playback {
    /** One message's way to one subscriber. Until it has arrived, its delay is infinite. */
    public static final class Trip {
        public final PlannedMessage message;
        public final PublisherPlan publisher;
        public final SubscriberPlan subscriber;
        private double millis = Double.POSITIVE_INFINITY;

        private Trip(PlannedMessage message, PublisherPlan publisher, SubscriberPlan subscriber) {
            this.message = message;
            this.publisher = publisher;
            this.subscriber = subscriber;
        }

        public double sentAt() {
            return message.intendedMicros() / 1e6;
        }

        public double millis() {
            return millis;
        }

        public double arrivedAt() {
            return sentAt() + millis / 1000;
        }

        /** The member that leads its partition while all is well. */
        public int usualLeader() {
            return LeaderSchedule.leader(message.partition() + 1, 0, Workload.MEMBERS);
        }

        /** Whether one of these is the home of its publisher or its subscriber, or its usual leader. */
        public boolean passesThrough(Collection<Integer> members) {
            return members.contains(publisher.home())
                    || members.contains(subscriber.home())
                    || members.contains(usualLeader());
        }

        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%.0f ms, sent at %.3f: publisher-%d of %d, partition %d of %d, subscriber-%d of %d",
                    millis,
                    sentAt(),
                    publisher.index(),
                    publisher.home(),
                    message.partition() + 1,
                    usualLeader(),
                    subscriber.index(),
                    subscriber.home());
        }
    }

    /** What the exchange did in one second. */
    public static final class Second {
        /** By member. */
        public final double[] cores = new double[Workload.MEMBERS];

        public final Map<String, double[]> coresByThread = new TreeMap<>();

        /** What each member has sent, to peers and clients. */
        public final Map<String, double[]> megabytesByKind = new TreeMap<>();
        /** How many of each kind were sent to nodes. */
        public final Map<String, Integer> messages = new TreeMap<>();

        /** How many partitions are in a later view than a second ago, and how many of those have another leader. */
        public int viewChanges;

        public int leaderChanges;

        /** Where the slowest of the slices that the nodes traced spent its time, or null if they traced none. */
        public StageTimes.@Nullable TracedSlice slowestSlice;

        /** How often a client has left a member. */
        public int moves;

        /** What the replica and the serving of member 0 keep on the heap, or 0 if that was not measured. */
        public long heapBytes;
    }

    private final RunLayout layout;
    private final List<Trouble> troubles;
    private final Hardware hardware;
    private final List<PlannedMessage> messages = new ArrayList<>();
    private final List<Integer> firstTrips = new ArrayList<>();
    private final List<Trip> trips = new ArrayList<>();
    private final List<Second> seconds = new ArrayList<>();
    private final Map<Long, Integer> acknowledgedBySecond = new HashMap<>();

    private final List<String> errors = new ArrayList<>();
    private final Set<Trouble> felt = new HashSet<>();

    private int tripsOver;

    Playback(RunLayout layout, List<Trouble> troubles, Hardware hardware) {
        this.layout = layout;
        this.troubles = troubles;
        this.hardware = hardware;
    }

    /** Returns the message's number. */
    int onOffered(PlannedMessage message) {
        messages.add(message);
        firstTrips.add(trips.size());
        PublisherPlan publisher = layout.publishers().get(message.publisher());
        layout.readersOf(message.partition()).forEach(reader -> trips.add(new Trip(message, publisher, reader)));
        return messages.size() - 1;
    }

    PlannedMessage message(int number) {
        return messages.get(number);
    }

    void onDropped(int number) {
        tripsOver += layout.readersOf(message(number).partition()).size();
    }

    void onAcknowledged(long nowMicros) {
        acknowledgedBySecond.merge(nowMicros / World.SECOND, 1, Integer::sum);
    }

    void onDelivered(int number, SubscriberPlan subscriber, long nowMicros) {
        Trip trip = trips.get(firstTrips.get(number) + subscriber.copy());
        if (Double.isFinite(trip.millis) || trip.subscriber.index() != subscriber.index()) {
            onError("message " + number + " was delivered twice, or to the wrong subscriber");
        }
        trip.millis = (nowMicros - trip.message.intendedMicros()) / 1e3;
        tripsOver++;
    }

    void onError(String error) {
        errors.add(error);
    }

    void onFelt(Trouble trouble) {
        felt.add(trouble);
    }

    void add(Second second) {
        seconds.add(second);
    }

    boolean isDrained() {
        return tripsOver == trips.size();
    }

    public Workload workload() {
        return layout.workload();
    }

    public List<Trouble> troubles() {
        return troubles;
    }

    /** What clients were told that no trouble excuses. */
    public List<String> errors() {
        return errors;
    }

    /** Those that never stopped a process, lost or delayed a message, or led to a lie. A story with one proves nothing. */
    public List<Trouble> troublesWithoutEffect() {
        return troubles.stream().filter(trouble -> !felt.contains(trouble)).toList();
    }

    public List<Second> seconds() {
        return seconds;
    }

    public Stream<Trip> trips() {
        return trips.stream();
    }

    /** Of the messages that were due in that time, to subscribers that are never away. */
    public Stream<Trip> liveTrips(double from, double to) {
        return trips().filter(trip -> trip.sentAt() >= from && trip.sentAt() < to && trip.subscriber.isLive());
    }

    /** Whether it has nothing to do with the members of the troubles that began last before it arrived or was due. */
    public boolean isUnaffected(Trip trip) {
        double at = trip.sentAt() + 1;
        double latest = troubles.stream()
                .mapToDouble(Trouble::at)
                .filter(start -> start <= trip.sentAt())
                .max()
                .orElse(0);
        return troubles.stream()
                .filter(trouble -> trouble.at() <= at && (trouble.at() >= latest || trouble.end() > trip.sentAt()))
                .noneMatch(trouble -> trip.passesThrough(trouble.members()));
    }

    /** In messages a second at the full rate, by the time of the acknowledgement. */
    public double goodput(int from, int to) {
        return LongStream.range(from, to)
                        .mapToInt(second -> acknowledgedBySecond.getOrDefault(second, 0))
                        .average()
                        .orElse(0)
                * hardware.thinning();
    }

    /** In messages a second at the full rate. */
    public double offered(int from, int to) {
        return messages.stream()
                        .filter(message -> message.intendedMicros() >= from * World.SECOND
                                && message.intendedMicros() < to * World.SECOND)
                        .count()
                * hardware.thinning()
                / (double) (to - from);
    }

    /** The delay that this share of the trips stay within, or 0 if there are none. */
    public static double percentile(Stream<Trip> trips, double share) {
        double[] sorted = trips.mapToDouble(Trip::millis).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(share * sorted.length) - 1];
    }
}
