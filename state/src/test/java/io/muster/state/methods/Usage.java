package io.muster.state.methods;

import java.util.List;
import java.util.function.Function;

/**
 * One way to call a method.
 *
 * @param arguments prepares the object, and returns the call's arguments
 */
record Usage(String type, String method, String how, List<Payload> payloads, Function<Scene, List<?>> arguments) {
    boolean isAlwaysRefused() {
        return type.equals("allreduce") && method.equals("fail");
    }

    @Override
    public String toString() {
        return (type + " " + method + " " + how).strip();
    }
}
