package org.tallystick.fuzz;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Digest;

/** Takes messages apart and puts them together again, by reflection, so that a new kind needs no new code here. */
final class MessageParts {
    private MessageParts() {}

    /** Empty for a value that can only be edited as bytes. */
    static List<@Nullable Object> of(Object value) {
        var parts = new ArrayList<@Nullable Object>();
        switch (value) {
            case List<?> list -> parts.addAll(list);
            case Proposal proposal -> parts.add(proposal.entries());
            case Envelope envelope -> parts.add(envelope.statements());
            case Digest _ -> {}
            case Record record -> {
                for (RecordComponent component : record.getClass().getRecordComponents()) {
                    parts.add(call(() -> component.getAccessor().invoke(record)));
                }
            }
            default -> {}
        }
        return parts;
    }

    /** A value like {@code model} from other parts. An envelope is signed again, as its liar could. */
    @SuppressWarnings("unchecked")
    static Object assemble(Object model, List<@Nullable Object> parts) {
        return switch (model) {
            case List<?> _ -> parts;
            case Proposal _ -> new Proposal((List<Proposal.Entry>) Objects.requireNonNull(parts.getFirst()));
            case Envelope _ -> FuzzScenario.signedBySuspect((List<Statement>) Objects.requireNonNull(parts.getFirst()));
            default ->
                Objects.requireNonNull(
                        call(() -> canonicalConstructor(model.getClass()).newInstance(parts.toArray())));
        };
    }

    static Object decodeAs(Class<?> type, byte[] bytes) {
        return Objects.requireNonNull(
                call(() -> type.getMethod("read", ByteReader.class).invoke(null, new ByteReader(bytes))));
    }

    /** Visits a value and all that is in it. */
    static void walk(@Nullable Object value, Consumer<Object> visitor) {
        if (value != null) {
            visitor.accept(value);
            of(value).forEach(part -> walk(part, visitor));
        }
    }

    private interface Reflective {
        @Nullable
        Object call() throws ReflectiveOperationException;
    }

    /** Throws whatever the called code throws. */
    private static @Nullable Object call(Reflective call) {
        try {
            return call.call();
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof RuntimeException thrown) {
                throw thrown;
            }
            throw new AssertionError(e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    private static Constructor<?> canonicalConstructor(Class<?> type) throws NoSuchMethodException {
        return type.getDeclaredConstructor(Stream.of(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
    }
}
