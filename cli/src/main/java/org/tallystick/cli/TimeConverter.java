package org.tallystick.cli;

import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;
import org.tallystick.client.TallyClient;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a date and time with its offset from UTC, a day, which begins in UTC, or an age. */
final class TimeConverter implements ITypeConverter<TimeConverter.Moment> {
    private static final Pattern DAY = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");

    /** @param millis since 1970, or before now */
    record Moment(long millis, boolean isAge) {
        /** An age counts from the date of that group's nodes, since it is held against times that they have certified. */
        long dateMillis(TallyClient client, int group) {
            return isAge ? nowMillis(client, group) - millis : millis;
        }

        Duration age(TallyClient client, int group) {
            return Duration.ofMillis(isAge ? millis : nowMillis(client, group) - millis);
        }
    }

    static long nowMillis(TallyClient client, int group) {
        return client.governance().clock(group).join().value().millis();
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
