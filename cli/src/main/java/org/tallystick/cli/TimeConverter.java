package org.tallystick.cli;

import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.tallystick.client.TallyClient;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a date and time with its offset from UTC, or an age. */
final class TimeConverter implements ITypeConverter<TimeConverter.Moment> {
    /** @param millis since 1970, or before now */
    record Moment(long millis, boolean isAge) {
        /** An age counts from the date of that group's nodes, since it is held against times that they have certified. */
        long dateMillis(TallyClient client, int group) {
            return isAge ? nowMillis(client, group) - millis : millis;
        }

        Duration age(TallyClient client, int group) {
            return Duration.ofMillis(isAge ? millis : nowMillis(client, group) - millis);
        }

        private static long nowMillis(TallyClient client, int group) {
            return client.governance().clock(group).join().value().millis();
        }
    }

    @Override
    public Moment convert(String text) {
        try {
            return text.contains("T")
                    ? new Moment(OffsetDateTime.parse(text).toInstant().toEpochMilli(), false)
                    : new Moment(Units.MILLIS.parse(text), true);
        } catch (DateTimeParseException | ArithmeticException | TypeConversionException e) {
            throw new TypeConversionException(
                    "'" + text + "' is neither a time such as 2027-01-31T09:00:00Z nor an age such as 15m or 2d");
        }
    }
}
