package org.tallystick.cli;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a date and time with its offset from UTC, or an age, as milliseconds since 1970. */
final class TimeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            return text.contains("T")
                    ? OffsetDateTime.parse(text).toInstant().toEpochMilli()
                    : System.currentTimeMillis() - Units.MILLIS.parse(text);
        } catch (DateTimeParseException | ArithmeticException | TypeConversionException e) {
            throw new TypeConversionException(
                    "'" + text + "' is neither a time such as 2027-01-31T09:00:00Z nor an age such as 15m or 2d");
        }
    }
}
