package org.tallystick.cli;

import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Audience;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a list of apps. */
final class Audiences implements ITypeConverter<Audience> {
    static final String HELP =
            " A list such as customs,north-port/cranes names members (all their apps) and apps. '*' is everyone, and '' nobody.";

    @Override
    public Audience convert(String text) {
        try {
            return text.isEmpty() ? Audience.NOBODY : Audience.of(text.split(",", -1));
        } catch (MalformedException e) {
            throw new TypeConversionException("'" + text + "' is wrong: " + e.getMessage());
        }
    }
}
