package org.tallystick.cli;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Difference;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionEffect;

/** Shows a proposal as a difference, and says where it stands. */
final class ProposalText {
    private ProposalText() {}

    static Decision numbered(int number, Catalog catalog) {
        return catalog.decisions()
                .numbered(number)
                .orElseThrow(() -> new CommandException(
                        "There is no proposal " + number + ". `tally proposal list` shows them all."));
    }

    static String label(Decision.State state) {
        return state.name().toLowerCase(Locale.ROOT);
    }

    /** An open proposal is compared with how things stand now, and a closed one with how they stood. */
    static String describe(Decision decision, Catalog catalog, long dateMillis) {
        Motion motion = decision.motion();
        Decision.State state = decision.stateAt(catalog.dateBy(dateMillis));
        var text = new StringBuilder(
                "Proposal " + decision.number() + " by " + decision.proposer() + ": " + label(state) + "\n");
        text.append("Fingerprint: ").append(motion.digest()).append('\n');
        if (!motion.reason().isEmpty()) {
            text.append("Reason given: ")
                    .append(SafeText.printable(motion.reason()))
                    .append('\n');
        }
        MotionEffect effect = state == Decision.State.OPEN ? MotionEffect.of(motion.changes(), catalog) : null;
        text.append('\n')
                .append(differences(effect == null ? decision.differences() : effect.differences()))
                .append('\n');
        for (Decision.CountedVote counted : decision.countedVotes()) {
            text.append(time(counted.timeMillis()))
                    .append("  ")
                    .append(counted.voter().name())
                    .append(counted.vote().approves() ? " approved\n" : " rejected\n");
        }
        return text.append(effect == null ? outcome(decision, state, catalog) : outlook(decision, effect, catalog))
                .append('\n')
                .toString();
    }

    static String differences(List<Difference> differences) {
        var text = new StringBuilder();
        for (Difference difference : differences) {
            text.append("  ").append(SafeText.printable(difference.what())).append('\n');
            if (difference.before() != null) {
                text.append("- ")
                        .append(SafeText.printable(difference.before()))
                        .append('\n');
            }
            text.append("+ ")
                    .append(SafeText.printable(Objects.requireNonNullElse(difference.after(), "(deleted)")))
                    .append('\n');
        }
        return text.toString();
    }

    private static String outlook(Decision decision, MotionEffect effect, Catalog catalog) {
        if (effect.objection() != null) {
            return "It can no longer be carried out, because " + effect.objection() + ".";
        }
        return "Nothing has changed yet. It takes the approval of " + effect.whoCanGrant() + ", and has "
                + decision.side(true, catalog.roster()).size() + "."
                + (decision.isBacked(catalog.roster())
                        ? ""
                        : " An app has asked for it, and it cannot pass unless "
                                + decision.opening().member() + " approves.")
                + "\nUntil "
                + time(decision.motion().expiresAtMillis())
                + ", a member can run: tally proposal approve " + decision.number() + " --authority FILE";
    }

    private static String outcome(Decision decision, Decision.State state, Catalog catalog) {
        return switch (state) {
            case APPROVED ->
                "It has passed, but the roster has NOT changed yet"
                        + SeatChangeBuilder.resizeIn(decision.motion(), catalog.roster())
                                .filter(change -> !change.vacates())
                                .map(
                                        _ ->
                                                ". The newcomer's nodes can now fetch the history, with \"joining\": true. It then runs `tally roster accept`, whose file the next command takes as --accepted.")
                                .orElse(", and the old keys still count.")
                        + "\nBefore "
                        + time(decision.motion().expiresAtMillis()) + ", run: tally roster enact " + decision.number();
            case ENACTED ->
                "It took effect at governance height " + decision.height() + "."
                        + (SeatChangeBuilder.isAskedBy(decision.motion())
                                ? " `tally roster status` shows whether the change is complete."
                                : "");
            case FAILED -> "It changed nothing, because " + decision.objection() + ".";
            case OPEN, REJECTED, EXPIRED -> "It changed nothing.";
        };
    }

    private static Instant time(long millis) {
        return Instant.ofEpochSecond(millis / 1000);
    }
}
