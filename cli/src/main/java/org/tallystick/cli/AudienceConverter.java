package org.tallystick.cli;

import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.AppSet;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a list of apps. */
final class AudienceConverter implements ITypeConverter<AppSet> {
    static final String HELP =
            " A list such as customs,north-port/cranes names members (all their apps) and apps. '*' is everyone, and '' nobody.";

    @Override
    public AppSet convert(String text) {
        try {
            return AppSet.parse(text);
        } catch (MalformedException e) {
            throw new TypeConversionException("'" + text + "' is wrong: " + e.getMessage());
        }
    }
}
