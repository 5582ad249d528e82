package org.tallystick.cli;

import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a date and time with its offset from UTC, a day, which begins in UTC, or an age. */
final class TimeConverter implements ITypeConverter<TimeConverter.Moment> {
    private static final Pattern DAY = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");

    /** @param millis since 1970, or before now */
    record Moment(long millis, boolean isAge) {
        /** An age counts from the date of that group's nodes, since it is held against times that they have certified. */
        long dateMillis(TallyClient client, int group) {
            try {
                return isAge ? nowMillis(client, group) - millis : millis;
            } catch (CompletionException e) {
                if (Tally.unwrap(e) instanceof ClientException refusal && refusal.failure() == Failure.UNAVAILABLE) {
                    throw new CommandException(
                            refusal.getMessage() + " In place of an age, give a time such as 2027-01-31T09:00:00Z.");
                }
                throw e;
            }
        }

        Duration age(TallyClient client, int group) {
            return Duration.ofMillis(isAge ? millis : nowMillis(client, group) - millis);
        }
    }

    /** By a quorum's clocks. It fails without one, since this machine's may be wrong. */
    static long nowMillis(TallyClient client, int group) {
        return client.governance().confirmedClock(group).join().millis();
    }

    @Override
    public Moment convert(String text) {
        try {
            if (DAY.matcher(text).matches()) {
                return new Moment(
                        LocalDate.parse(text)
                                .atStartOfDay(ZoneOffset.UTC)
                                .toInstant()
                                .toEpochMilli(),
                        false);
            }
            return text.contains("T")
                    ? new Moment(OffsetDateTime.parse(text).toInstant().toEpochMilli(), false)
                    : new Moment(Units.MILLIS.parse(text), true);
        } catch (DateTimeParseException | ArithmeticException | TypeConversionException e) {
            throw new TypeConversionException(
                    "'" + text
                            + "' is neither a time such as 2027-01-31T09:00:00Z, nor a day such as 2027-01-31, nor an age such as 15m or 2d");
        }
    }
}
