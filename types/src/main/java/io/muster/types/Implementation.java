package io.muster.types;

import io.muster.client.types.Contract;
import io.muster.client.types.Guard;
import io.muster.ext.deployed.Program;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The class behind a type. Each call gets an instance of its own, made from the object's stored fields, so a call that
 * throws or waits leaves nothing behind. Each new state is restored on trial, and is refused if the call has made a field
 * that does not come back the same.
 */
final class Implementation {
    private static final int MAX_STATE_BYTES = 1 << 20;
    private static final int MAX_MESSAGE_CHARS = 1000;

    /** How a call ended, if not in a wait, and the state after it. */
    record Outcome(byte @Nullable [] result, byte[] state) {}

    final Contract contract;
    final StoredFields fields;

    private final Constructor<?> constructor;

    Implementation(Contract contract, Class<?> type, Map<String, Long> fieldsAddedIn)
            throws ReflectiveOperationException {
        this.contract = contract;
        constructor = Arrays.stream(type.getDeclaredConstructors())
                .filter(candidate -> candidate.getParameterCount() == 0)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException(type.getName() + " needs a constructor without parameters"));
        constructor.setAccessible(true);
        contract.methods().values().forEach(signature -> signature.method().setAccessible(true));
        fields = new StoredFields(type, fieldsAddedIn);
    }

    /** Why the class's initial values cannot be stored, or null if they can. */
    @Nullable
    String flawOfInitialValues() throws ReflectiveOperationException {
        Meter.current().reset();
        StoredFields.Instance blank = fields.restore(construct(), Program.BLANK);
        try {
            requireComesBack(Program.BLANK, blank, blank.save());
            return null;
        } catch (IllegalArgumentException e) {
            return "its initial values cannot be stored: " + e.getMessage();
        }
    }

    /** Lets an Error pass, unless it is a wait. */
    Outcome call(byte[] state, String method, ByteReader arguments) {
        Contract.Signature signature = contract.methods().get(method);
        try {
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
                boolean mayWait = signature != null && signature.blocking();
                return new Outcome(mayWait ? null : failure(method, "is not @Blocking, so it cannot wait"), state);
            }
            if (cause instanceof Error error) {
                throw error;
            }
            return new Outcome(failure(method, "threw " + cause), state);
        }
    }

    static byte[] failure(String method, String what) {
        return Status.FAILED.result(
                "'" + method + "' " + what.substring(0, Math.min(what.length(), MAX_MESSAGE_CHARS)));
    }

    private Outcome call(byte[] state, Contract.Signature signature, @Nullable Object[] arguments)
            throws ReflectiveOperationException {
        Meter meter = Meter.current();
        StoredFields.Instance instance;
        try {
            instance = fields.restore(construct(), state);
        } catch (StoredFields.Misfit e) {
            throw new Refusal(Status.FAILED, "the stored object does not fit this version's field " + e.getMessage());
        }
        meter.begin();
        Object returned = signature.method().invoke(instance.object, arguments);
        meter.end();
        byte[] result = Values.result(signature.result().toValue(returned));
        requireWithin("the result", result, Limits.MODEST_PAYLOAD_BYTES);
        if (signature.readOnly()) {
            return new Outcome(result, state);
        }
        // Initial values are stored like any others, since a later version may have different ones.
        byte[] after = instance.save();
        requireWithin("the object's fields", after, MAX_STATE_BYTES);
        try {
            requireComesBack(state, instance, after);
        } catch (IllegalArgumentException e) {
            String why = "would leave fields that cannot be stored: " + e.getMessage();
            return new Outcome(failure(signature.method().getName(), why), state);
        }
        return new Outcome(result, Arrays.equals(after, state) ? state : after);
    }

    /** A field that already did not come back, as a release may have stored it, would otherwise fail every call. */
    private void requireComesBack(byte[] before, StoredFields.Instance live, byte[] after)
            throws ReflectiveOperationException {
        Map<Field, String> differences = live.differencesOnTrial(after, this::restoreOnTrial);
        Meter meter = Meter.current();
        if (!differences.isEmpty() && !Arrays.equals(before, Program.BLANK) && meter.overrun() == null) {
            meter.beginTrial();
            StoredFields.Instance untouched = fields.restore(construct(), before);
            differences
                    .keySet()
                    .removeAll(untouched
                            .differencesOnTrial(untouched.save(), this::restoreOnTrial)
                            .keySet());
        }
        if (!differences.isEmpty()) {
            throw new IllegalArgumentException(differences.values().iterator().next());
        }
    }

    private StoredFields.@Nullable Instance restoreOnTrial(byte[] state) throws ReflectiveOperationException {
        Meter meter = Meter.current();
        if (meter.overrun() != null) {
            return null;
        }
        meter.beginTrial();
        StoredFields.Instance restored = fields.restore(construct(), state);
        return meter.overrun() == null ? restored : null;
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

    private static void requireWithin(String what, byte[] bytes, int limit) {
        if (bytes.length > limit) {
            throw new Refusal(
                    Status.TOO_LARGE, what + " would take " + bytes.length + " bytes, over the limit of " + limit);
        }
    }
}
