package org.tallystick.cli;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an option such as {@code 30} or {@code 0.5}. */
final class SecondsConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
        if (!text.matches("[0-9]{1,7}(\\.[0-9]{1,3})?") || Double.parseDouble(text) == 0) {
            throw new TypeConversionException("'" + text + "' is not a number of seconds above 0");
        }
        return Duration.ofMillis(Math.round(Double.parseDouble(text) * 1000));
    }
}
