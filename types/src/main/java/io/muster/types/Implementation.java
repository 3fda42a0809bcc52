package io.muster.types;

import io.muster.client.types.Contract;
import io.muster.client.types.Conversion;
import io.muster.client.types.Guard;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The class behind a type. Each call gets an instance of its own, made from the object's stored fields, so a call that
 * throws or waits leaves nothing behind.
 */
final class Implementation {
    private static final int MAX_STATE_BYTES = 1 << 20;
    private static final int MAX_MESSAGE_CHARS = 1000;

    private record StoredField(Field field, Conversion conversion) {}

    /** How a call ended, if not in a wait, and the state after it. */
    record Outcome(byte @Nullable [] result, byte[] state) {}

    final Contract contract;
    private final Constructor<?> constructor;
    private final Map<String, StoredField> fields = new TreeMap<>();
    private final byte[] initialState;

    Implementation(Contract contract, Class<?> type) throws ReflectiveOperationException {
        this.contract = contract;
        constructor = Arrays.stream(type.getDeclaredConstructors())
                .filter(candidate -> candidate.getParameterCount() == 0)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException(type.getName() + " needs a constructor without parameters"));
        constructor.setAccessible(true);
        contract.methods().values().forEach(signature -> signature.method().setAccessible(true));
        for (Class<?> level = type; level != Object.class; level = level.getSuperclass()) {
            Arrays.stream(level.getDeclaredFields())
                    .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
                    .forEach(this::store);
        }
        Meter.current().reset();
        initialState = save(construct());
    }

    /** Lets an Error pass, unless it is a wait. */
    Outcome call(byte[] state, String method, ByteReader arguments) {
        try {
            Contract.Signature signature = contract.methods().get(method);
            if (signature == null) {
                throw new Refusal(
                        Status.NO_SUCH_METHOD, "type '" + contract.name() + "' has no method '" + method + "'");
            }
            return call(state, signature, decode(signature, arguments));
        } catch (Refusal refusal) {
            return new Outcome(refusal.result(), state);
        } catch (ReflectiveOperationException | RuntimeException e) {
            Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
            if (cause instanceof Guard.NotYet) {
                return new Outcome(null, state);
            }
            if (cause instanceof Error error) {
                throw error;
            }
            return new Outcome(failure(method, "threw " + cause), state);
        }
    }

    /** The components of records are stored by name too, and are listed as in {@code point.x}. */
    List<String> fieldNames() {
        List<String> names = new ArrayList<>();
        fields.forEach((name, stored) -> {
            names.add(name);
            addComponents(name, stored.field().getGenericType(), names);
        });
        return names;
    }

    private static void addComponents(String path, Type type, List<String> names) {
        if (type instanceof ParameterizedType container) {
            Type[] parameters = container.getActualTypeArguments();
            addComponents(path, parameters[parameters.length - 1], names);
        } else if (type instanceof Class<?> record && record.isRecord()) {
            for (RecordComponent component : record.getRecordComponents()) {
                String name = path + "." + component.getName();
                names.add(name);
                addComponents(name, component.getGenericType(), names);
            }
        }
    }

    static byte[] failure(String method, String what) {
        return Status.FAILED.result(
                "'" + method + "' " + what.substring(0, Math.min(what.length(), MAX_MESSAGE_CHARS)));
    }

    private Outcome call(byte[] state, Contract.Signature signature, @Nullable Object[] arguments)
            throws ReflectiveOperationException {
        Meter meter = Meter.current();
        Object instance = restore(state);
        meter.begin();
        Object returned = signature.method().invoke(instance, arguments);
        meter.end();
        byte[] result = Values.result(signature.result().toValue(returned));
        requireWithin("the result", result, Limits.MODEST_PAYLOAD_BYTES);
        if (signature.readOnly()) {
            return new Outcome(result, state);
        }
        byte[] after = save(instance);
        requireWithin("the object's fields", after, MAX_STATE_BYTES);
        return new Outcome(result, Arrays.equals(after, state.length == 0 ? initialState : state) ? state : after);
    }

    private static @Nullable Object[] decode(Contract.Signature signature, ByteReader in) {
        @Nullable Object[] arguments = new Object[signature.parameters().size()];
        try {
            int count = 0;
            for (; count < arguments.length && in.hasMore(); count++) {
                arguments[count] =
                        signature.parameters().get(count).fromValue(Values.read(in), "argument " + (count + 1));
            }
            if (count < arguments.length || in.hasMore()) {
                throw new IllegalArgumentException("the number of arguments must be " + arguments.length);
            }
            return arguments;
        } catch (IllegalArgumentException | MalformedException e) {
            throw new Refusal(Status.BAD_ARGUMENT, signature.method().getName() + ": " + e.getMessage());
        }
    }

    private Object construct() throws ReflectiveOperationException {
        Meter.current().begin();
        Object instance = constructor.newInstance();
        Meter.current().end();
        return instance;
    }

    /** By name: a field that the stored state lacks keeps its initial value, and one that the class lacks is dropped. */
    private Object restore(byte[] state) throws ReflectiveOperationException {
        Object instance = construct();
        for (ByteReader in = new ByteReader(state); in.hasMore() && in.bool(); ) {
            String name = in.text();
            Object value = Values.read(in);
            if (fields.get(name) instanceof StoredField(Field field, Conversion conversion)) {
                try {
                    field.set(instance, conversion.fromValue(value, name));
                } catch (IllegalArgumentException e) {
                    throw new Refusal(
                            Status.FAILED, "the stored object does not fit this version's field " + e.getMessage());
                }
            }
        }
        return instance;
    }

    private byte[] save(Object instance) throws IllegalAccessException {
        ByteWriter out = new ByteWriter();
        for (StoredField stored : fields.values()) {
            Values.write(
                    out.bool(true).text(stored.field.getName()), stored.conversion.toValue(stored.field.get(instance)));
        }
        return out.bool(false).toArray();
    }

    private void store(Field field) {
        try {
            field.setAccessible(true);
            if (fields.put(field.getName(), new StoredField(field, Conversion.of(field.getGenericType()))) != null) {
                throw new IllegalArgumentException("a subclass has a field of the same name");
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    field.getDeclaringClass().getName() + "." + field.getName() + ": " + e.getMessage(), e);
        }
    }

    private static void requireWithin(String what, byte[] bytes, int limit) {
        if (bytes.length > limit) {
            throw new Refusal(
                    Status.TOO_LARGE, what + " would take " + bytes.length + " bytes, over the limit of " + limit);
        }
    }
}
