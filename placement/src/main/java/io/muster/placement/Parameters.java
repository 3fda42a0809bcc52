package io.muster.placement;

import io.muster.objects.Invocation;
import io.muster.objects.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;

/** A system call's arguments, read in order. Anything unexpected is refused. */
final class Parameters {
    private final String method;
    private final ByteReader in;

    Parameters(Invocation call) {
        method = call.method();
        in = call.arguments();
    }

    boolean hasMore() {
        return in.hasMore();
    }

    Object any(String what) {
        return next(Object.class, what);
    }

    long number(String what) {
        return next(Long.class, what);
    }

    String text(String what) {
        return next(String.class, what);
    }

    byte[] bytes(String what) {
        return next(byte[].class, what);
    }

    void end() {
        if (in.hasMore()) {
            throw new Refusal(Status.BAD_ARGUMENT, method + " was given too many arguments");
        }
    }

    private <T> T next(Class<T> type, String what) {
        Object value = in.hasMore() ? Values.read(in) : null;
        if (value == null || !type.isInstance(value)) {
            throw new Refusal(Status.BAD_ARGUMENT, method + " needs " + what);
        }
        return type.cast(value);
    }
}
