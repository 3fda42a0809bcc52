package io.muster.state.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.CallView;
import java.util.List;

/** The calls that count their caller as a party, and wait for all the others. The first argument of each is how many there are. */
public final class Arrivals {
    private static final List<Method> METHODS = List.of(
            new Method("barrier", "await"),
            new Method("allreduce", "reduce"),
            new Method("allreduce", "allgather"),
            new Method("allreduce", "broadcast"));

    @SuppressWarnings("ArrayRecordComponent")
    private record Method(byte[] type, byte[] name) {
        Method(String type, String name) {
            this(type.getBytes(UTF_8), name.getBytes(UTF_8));
        }
    }

    private Arrivals() {}

    public static boolean include(CallView call) {
        for (int i = 0; i < METHODS.size(); i++) {
            if (call.type().is(METHODS.get(i).type) && call.method().is(METHODS.get(i).name)) {
                return true;
            }
        }
        return false;
    }
}
