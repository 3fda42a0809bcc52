package io.muster.protocol;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Encodes a record as its components in order, and a sealed interface as one of its records, after its {@link Kind}. A change of a record changes the
 * encoding, and reflection takes some microseconds, so this is for rare messages, and never for a disk.
 */
public final class RecordCodec<T> {
    private static final Form INT = new Form((out, value) -> out.signed((Integer) value), in -> (int) in.signed());
    private static final Form LONG = new Form((out, value) -> out.signed((Long) value), ByteReader::signed);
    private static final Map<Type, Form> PLAIN = Map.of(
            boolean.class,
            new Form((out, value) -> out.bool((Boolean) value), ByteReader::bool),
            int.class,
            INT,
            Integer.class,
            INT,
            long.class,
            LONG,
            Long.class,
            LONG,
            String.class,
            new Form((out, value) -> out.text((String) value), ByteReader::text),
            byte[].class,
            new Form((out, value) -> out.blob((byte[]) value), ByteReader::blob));

    private record Form(BiConsumer<ByteWriter, Object> writer, Function<ByteReader, Object> reader) {}

    private final Class<T> type;
    private final Form form;

    /** Throws {@link IllegalArgumentException} if some part of the type has no encoding. A map's keys must be comparable. */
    public RecordCodec(Class<T> type) {
        this.type = type;
        form = formOf(type);
    }

    public void write(ByteWriter out, T value) {
        form.writer.accept(out, value);
    }

    public byte[] encode(T value) {
        ByteWriter out = new ByteWriter();
        write(out, value);
        return out.toArray();
    }

    /** Throws {@link MalformedException}, also for components that a record's constructor refuses. */
    public T read(ByteReader in) {
        return type.cast(form.reader.apply(in));
    }

    private static Form formOf(Type type) {
        if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
            Form item = formOf(generic.getActualTypeArguments()[0]);
            return new Form(
                    (out, list) -> out.list((List<?>) list, each -> item.writer.accept(out, each)),
                    in -> in.list(item.reader));
        } else if (type instanceof ParameterizedType generic && generic.getRawType() == Map.class) {
            return ofMap(formOf(generic.getActualTypeArguments()[0]), formOf(generic.getActualTypeArguments()[1]));
        } else if (type instanceof Class<?> plain && plain.isEnum()) {
            List<?> constants = List.of(plain.getEnumConstants());
            return new Form(
                    (out, value) -> out.varint(constants.indexOf(value)),
                    in -> constants.get(in.upTo(constants.size() - 1)));
        } else if (type instanceof Class<?> plain && (plain.isSealed() || plain.isRecord())) {
            return plain.isSealed() ? ofChoice(plain.getPermittedSubclasses()) : ofRecord(plain);
        }
        return Optional.ofNullable(PLAIN.get(type))
                .orElseThrow(() -> new IllegalArgumentException(type + " has no encoding"));
    }

    private static Form ofMap(Form key, Form value) {
        return new Form(
                (out, map) -> out.list(((Map<?, ?>) map).entrySet(), entry -> {
                    key.writer.accept(out, entry.getKey());
                    value.writer.accept(out, entry.getValue());
                }),
                in -> in.map(key.reader, value.reader));
    }

    private static Form ofChoice(Class<?>[] permitted) {
        Map<Class<?>, Integer> kinds = new HashMap<>();
        Map<Integer, Form> forms = new HashMap<>();
        for (Class<?> choice : permitted) {
            Kind kind = choice.getAnnotation(Kind.class);
            if (kind == null || forms.put(kind.value(), formOf(choice)) != null) {
                throw new IllegalArgumentException(choice + " needs a @Kind of its own");
            }
            kinds.put(choice, kind.value());
        }
        return new Form(
                (out, value) -> {
                    int kind = requireNonNull(kinds.get(value.getClass()));
                    requireNonNull(forms.get(kind)).writer.accept(out.varint(kind), value);
                },
                in -> {
                    int kind = in.natural();
                    Form form = forms.get(kind);
                    if (form == null) {
                        throw new MalformedException("no message is of kind " + kind);
                    }
                    return form.reader.apply(in);
                });
    }

    private static Form ofRecord(Class<?> type) {
        List<Method> accessors = Stream.of(type.getRecordComponents())
                .map(RecordComponent::getAccessor)
                .toList();
        List<Form> forms = accessors.stream()
                .map(each -> formOf(each.getGenericReturnType()))
                .toList();
        Class<?>[] parameters = accessors.stream().map(Method::getReturnType).toArray(Class<?>[]::new);
        Constructor<?> constructor = reflect(() -> type.getDeclaredConstructor(parameters));
        constructor.setAccessible(true);
        accessors.forEach(accessor -> accessor.setAccessible(true));
        return new Form(
                (out, value) -> {
                    for (int i = 0; i < forms.size(); i++) {
                        Method accessor = accessors.get(i);
                        forms.get(i).writer.accept(out, reflect(() -> accessor.invoke(value)));
                    }
                },
                in -> {
                    Object[] components = new Object[forms.size()];
                    Arrays.setAll(components, i -> forms.get(i).reader.apply(in));
                    return reflect(() -> constructor.newInstance(components));
                });
    }

    private static <R> R reflect(Callable<R> call) {
        try {
            return call.call();
        } catch (InvocationTargetException e) {
            throw new MalformedException(String.valueOf(e.getCause()));
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
