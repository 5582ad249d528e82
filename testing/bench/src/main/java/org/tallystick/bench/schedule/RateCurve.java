package org.tallystick.bench.schedule;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.bench.workload.StreamSpec;

/** A stream's rate over the run, as straight pieces, and the time by which a number of messages is expected. */
final class RateCurve {
    private record Piece(double from, double to, double startRate, double endRate, double messagesBefore) {
        double messagesAfter() {
            return messagesBefore + (startRate + endRate) / 2 * (to - from);
        }
    }

    private final List<Piece> pieces = new ArrayList<>();

    RateCurve(List<StreamSpec.RatePoint> points, double scale, double seconds) {
        var previous = new StreamSpec.RatePoint(0, points.getFirst().messagesPerSecond());
        var all = new ArrayList<>(points);
        all.add(new StreamSpec.RatePoint(
                Math.max(seconds, points.getLast().time()), points.getLast().messagesPerSecond()));
        for (StreamSpec.RatePoint point : all) {
            double to = Math.min(point.time(), seconds);
            if (to > previous.time()) {
                double slope =
                        (point.messagesPerSecond() - previous.messagesPerSecond()) / (point.time() - previous.time());
                double endRate = previous.messagesPerSecond() + slope * (to - previous.time());
                pieces.add(
                        new Piece(previous.time(), to, scale * previous.messagesPerSecond(), scale * endRate, total()));
            }
            previous = point;
        }
    }

    /** The number of messages expected over the whole run. */
    double total() {
        return pieces.isEmpty() ? 0 : pieces.getLast().messagesAfter();
    }

    double peakRate() {
        return pieces.stream()
                .mapToDouble(piece -> Math.max(piece.startRate, piece.endRate))
                .max()
                .orElse(0);
    }

    /** When the integral of the rate reaches {@code messages}; infinite if the run ends first. */
    double secondsUntil(double messages) {
        for (int i = 0; i < pieces.size(); i++) {
            Piece piece = pieces.get(i);
            if (messages < piece.messagesAfter()) {
                double rest = messages - piece.messagesBefore;
                double slope = (piece.endRate - piece.startRate) / (piece.to - piece.from);
                // The root of slope/2 t^2 + startRate t = rest, in the form that also holds for a flat piece.
                double root = Math.sqrt(Math.max(0, piece.startRate * piece.startRate + 2 * slope * rest));
                return piece.from + (rest == 0 ? 0 : 2 * rest / (piece.startRate + root));
            }
        }
        return Double.POSITIVE_INFINITY;
    }
}
