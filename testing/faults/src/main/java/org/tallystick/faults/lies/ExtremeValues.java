package org.tallystick.faults.lies;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.AppId;

/**
 * Sets one field of a message to an extreme value: a number to 0, 1, a neighbour or the largest that its codec takes, a
 * flag to its opposite, and a list to none or twice its items. It finds the fields by reflection, so a new field or message
 * is covered without a change here. Hashes over the field are made anew, and so are the liar's own signatures.
 */
final class ExtremeValues {
    /** The signatures that a liar can make anew. */
    interface Keys {
        Envelope sign(List<Statement> statements);

        /** A liar cannot sign for another's app, so a first slice of its own app takes the place of any that it changes. */
        SliceHeader ownSlice(int partition);

        Submission sign(SliceHeader own);
    }

    private static final List<Long> LARGEST_LONGS = List.of((1L << 62) - 1, Long.MAX_VALUE, Long.MIN_VALUE, -1L);
    private static final List<Integer> LARGEST_INTS = List.of(Integer.MAX_VALUE, 0xffff, 0xff);
    private static final int TRIES_PER_FIELD = 3;

    private record Component(String fullName, Method accessor) {}

    private static final ClassValue<List<Component>> COMPONENTS = new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(each -> new Component(type.getName() + "." + each.getName(), each.getAccessor()))
                    .toList();
        }
    };

    private static final ClassValue<Constructor<?>> CONSTRUCTORS = new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
            Class<?>[] types = Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new);
            return (Constructor<?>) reflect(() -> type.getConstructor(types));
        }
    };

    private final Dice dice;
    private final int members;
    private final Keys keys;

    /** @param members the first number that is no member's, which is an extreme of its own */
    ExtremeValues(Dice dice, int members, Keys keys) {
        this.members = members;
        this.dice = dice;
        this.keys = keys;
    }

    /** Empty if the message has no field, or if the value that was drawn is one that does not decode. */
    <M extends Encodable> Optional<M> mutate(M message, Function<ByteReader, M> read) {
        return mutants(List.of(message), 1, read).stream().findFirst();
    }

    /** Each is one of the models with one field changed. There are fewer than the tries if some do not decode. */
    <M extends Encodable> List<M> mutants(List<M> models, int tries, Function<ByteReader, M> read) {
        List<List<Supplier<Object>>> byName = fieldsByName(models);
        var mutants = new ArrayList<M>();
        for (int i = 0; i < tries && !byName.isEmpty(); i++) {
            decoded(dice.oneOf(dice.oneOf(byName)), read).ifPresent(mutants::add);
        }
        return mutants;
    }

    /** Tries each of the model's fields a few times, where {@link #mutants} would miss most of them. */
    <M extends Encodable> List<M> mutantsOfEveryField(M model, Function<ByteReader, M> read) {
        var mutants = new ArrayList<M>();
        for (List<Supplier<Object>> field : fieldsByName(List.of(model))) {
            for (int i = 0; i < TRIES_PER_FIELD; i++) {
                decoded(dice.oneOf(field), read).ifPresent(mutants::add);
            }
        }
        return mutants;
    }

    /**
     * Fields are drawn by name, or those in a long list would crowd out the rest. They keep the order in which they were met,
     * so that renaming a class changes no seed.
     */
    private List<List<Supplier<Object>>> fieldsByName(List<?> models) {
        var fields = new LinkedHashMap<String, List<Supplier<Object>>>();
        models.forEach(model -> collect("", model, UnaryOperator.identity(), fields));
        return List.copyOf(fields.values());
    }

    private static <M> Optional<M> decoded(Supplier<Object> change, Function<ByteReader, M> read) {
        try {
            return Optional.of(ByteReader.decode(((Encodable) change.get()).encode(), read));
        } catch (MalformedException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** @param replace gives the whole message with another value in the place of this one */
    private void collect(
            String name,
            @Nullable Object value,
            UnaryOperator<Object> replace,
            Map<String, List<Supplier<Object>>> fields) {
        Supplier<Object> extreme = value == null ? null : extremeOf(value);
        if (extreme != null) {
            fields.computeIfAbsent(name, _ -> new ArrayList<>()).add(() -> replace.apply(extreme.get()));
        }
        switch (value) {
            case null -> {}
            case Digest _ -> {}
            case Envelope envelope ->
                collect("statements", envelope.statements(), all -> replace.apply(keys.sign(listOf(all))), fields);
            case Proposal proposal ->
                collect("entries", proposal.entries(), all -> replace.apply(new Proposal(listOf(all))), fields);
            case Proposal.Entry entry -> collectFromEntry(entry, replace, fields);
            case Batch batch -> collectFromBatch(batch, replace, fields);
            case Submission model -> collectFromOwnSlice(model.header().partition(), replace, fields);
            case PublisherId id -> collectFromPublisher(id, replace, fields);
            case Record record -> collectFromRecord(record, replace, fields);
            case List<?> items -> {
                for (int i = 0; i < items.size(); i++) {
                    int index = i;
                    collect(name + "[]", items.get(i), item -> replace.apply(with(items, index, item)), fields);
                }
            }
            default -> {}
        }
    }

    private @Nullable Supplier<Object> extremeOf(Object value) {
        return switch (value) {
            case Long real -> () -> dice.oneOf(List.of(0L, 1L, real - 1, real + 1, dice.oneOf(LARGEST_LONGS)));
            case Integer real -> () -> dice.oneOf(List.of(0, 1, real - 1, real + 1, members, dice.oneOf(LARGEST_INTS)));
            case Boolean real -> () -> !real;
            case Enum<?> real ->
                () -> dice.oneOf(List.of(real.getDeclaringClass().getEnumConstants()));
            case List<?> items when !items.isEmpty() -> () -> dice.nextBoolean() ? List.of() : twice(items);
            default -> null;
        };
    }

    private void collectFromOwnSlice(
            int partition, UnaryOperator<Object> replace, Map<String, List<Supplier<Object>>> fields) {
        collectFromRecord(keys.ownSlice(partition), other -> replace.apply(keys.sign((SliceHeader) other)), fields);
    }

    private void collectFromPublisher(
            PublisherId id, UnaryOperator<Object> replace, Map<String, List<Supplier<Object>>> fields) {
        collectFromRecord(
                id.app(),
                other -> replace.apply(new PublisherId((AppId) other, id.instance(), id.expiresAtMillis())),
                fields);
        collect(
                "instance",
                id.instance(),
                other -> replace.apply(new PublisherId(id.app(), (Long) other, id.expiresAtMillis())),
                fields);
        collect(
                "expiry",
                id.expiresAtMillis(),
                other -> replace.apply(new PublisherId(id.app(), id.instance(), (Long) other)),
                fields);
    }

    /** The entry's own fields, and those of one more slice at the end of its batch. */
    private void collectFromEntry(
            Proposal.Entry entry, UnaryOperator<Object> replace, Map<String, List<Supplier<Object>>> fields) {
        collectFromRecord(entry, replace, fields);
        if (!entry.authenticators().isEmpty()) {
            collectFromOwnSlice(
                    entry.batch().partition(),
                    own -> replace.apply(withOrWithoutAdmissions(Forger.extended(entry, (Submission) own))),
                    fields);
        }
    }

    /** A batch that poses as inherited has no authenticators, so its slices reach the replica uninspected. */
    private Proposal.Entry withOrWithoutAdmissions(Proposal.Entry entry) {
        return dice.nextBoolean() ? entry : new Proposal.Entry(entry.view(), entry.batch(), List.of());
    }

    private void collectFromBatch(
            Batch batch, UnaryOperator<Object> replace, Map<String, List<Supplier<Object>>> fields) {
        Checkpoint checkpoint = batch.checkpoint();
        collectFromRecord(
                batch.header(),
                header -> replace.apply(
                        checkpoint == null
                                ? new Batch((BatchHeader) header, batch.slices())
                                : new Batch((BatchHeader) header, checkpoint)),
                fields);
        if (checkpoint != null) {
            long timeMillis = batch.header().timeMillis();
            collectFromRecord(
                    checkpoint,
                    other -> replace.apply(Forger.checkpoint(batch, timeMillis, (Checkpoint) other)),
                    fields);
        }
    }

    private void collectFromRecord(
            Record record, UnaryOperator<Object> replace, Map<String, List<Supplier<Object>>> fields) {
        List<Component> components = COMPONENTS.get(record.getClass());
        @Nullable Object[] values = new Object[components.size()];
        for (int i = 0; i < values.length; i++) {
            int index = i;
            values[i] = reflect(() -> components.get(index).accessor.invoke(record));
            collect(
                    components.get(i).fullName,
                    values[i],
                    other -> {
                        @Nullable Object[] changed = values.clone();
                        changed[index] = other;
                        return replace.apply(reflect(
                                () -> CONSTRUCTORS.get(record.getClass()).newInstance(changed)));
                    },
                    fields);
        }
    }

    private interface Reflective {
        Object call() throws ReflectiveOperationException;
    }

    private static Object reflect(Reflective step) {
        try {
            return step.call();
        } catch (InvocationTargetException e) {
            throw e.getCause() instanceof RuntimeException refusal ? refusal : new IllegalStateException(e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<Object> with(List<?> items, int index, Object item) {
        var changed = new ArrayList<Object>(items);
        changed.set(index, item);
        return changed;
    }

    private static List<Object> twice(List<?> items) {
        var both = new ArrayList<Object>(items);
        both.addAll(items);
        return both;
    }

    @SuppressWarnings("unchecked") // Only ever a list that came from the same field.
    private static <T> List<T> listOf(Object list) {
        return (List<T>) list;
    }
}
