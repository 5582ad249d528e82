package org.tallystick.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.WordCount;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Says which saved files a change of node keys may leave not conclusive. */
final class WeakenedFiles {
    private WeakenedFiles() {}

    /** Empty if no file of any epoch can lose its force by it. */
    static Optional<String> warningFor(Roster roster, SeatChange change) {
        if (change.resizes(roster)) {
            // The proposal itself says so.
            return Optional.empty();
        }
        Roster after;
        try {
            after = roster.supposing(change);
        } catch (MalformedException refusedWithItsReason) {
            return Optional.empty();
        }
        int ofPeriods = WordCount.lastEpochWeakened(roster, after);
        return Stream.of(
                        ofCertificates(after),
                        ofPeriods < 0 ? Optional.<String>empty() : Optional.of(ofWords(ofPeriods)))
                .flatMap(Optional::stream)
                .reduce((first, second) -> first + " " + second)
                .map(
                        weakened ->
                                weakened + " Ask all who keep such files to run `tally anchor` before it is enacted."
                                        + " A file that was never anchored, and whose messages have expired, cannot be renewed afterwards.");
    }

    private static String ofWords(int epoch) {
        return "The change may leave a period NOT CONCLUSIVE if it was exported before epoch " + (epoch + 1)
                + " and never anchored, and soonest if a node did not answer that export.";
    }

    private static Optional<String> ofCertificates(Roster after) {
        return IntStream.range(0, after.groups().size())
                .filter(group -> after.keyEpoch(group) == after.epoch())
                .boxed()
                .max(Comparator.comparingInt(after::lastEpochNeedingAnchors))
                .flatMap(group -> warningFor(after, group, after.lastEpochNeedingAnchors(group)));
    }

    private static Optional<String> warningFor(Roster after, int group, int epoch) {
        List<Integer> rekeyed = epoch < 0 ? List.of() : after.seatsRekeyedSince(group, epoch);
        if (rekeyed.stream().noneMatch(seat -> after.keyEpoch(group, seat) == after.epoch())) {
            return Optional.empty();
        }
        List<Integer> latestFirst = rekeyed.stream()
                .sorted(Comparator.comparingInt(seat -> -after.keyEpoch(group, seat)))
                .toList();
        return Optional.of("With this change, " + SafeText.memberNames(after, latestFirst)
                + " will all have retired a key since epoch " + epoch + "."
                + " Receipts, exports, periods and evidence that were made or last anchored before epoch " + (epoch + 1)
                + " may then be NOT CONCLUSIVE.");
    }
}
