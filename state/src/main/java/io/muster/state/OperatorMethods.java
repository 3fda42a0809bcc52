package io.muster.state;

import io.muster.objects.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Map;
import java.util.TreeMap;

/**
 * The methods of {@code $range} behind an operator's commands. Each can be repeated, and gives a map that holds the
 * group's {@code end}.
 *
 * <ul>
 *   <li>{@code types} (a read): {@code types}, a list of what is deployed.
 *   <li>{@code deploy VERSION JAR METHODS}, where METHODS maps each type to a map of its methods' kinds.
 *   <li>{@code $fence TYPE VERSION METHOD}.
 * </ul>
 */
record OperatorMethods(Deployments deployments, OwnCalls ownCalls, int end) {
    byte[] run(CallView call) {
        String method = call.method().toString();
        ByteReader in = new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        Map<String, Object> result = new TreeMap<>(Map.of("end", end));
        try {
            boolean known = call.isRead() ? read(method, result) : change(method, in);
            return known
                    ? Values.result(result)
                    : Status.NO_SUCH_METHOD.result("type '$range' has no method '" + method + "'");
        } catch (Refusal refusal) {
            return refusal.result();
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result("bad arguments for '" + method + "': " + e.getMessage());
        }
    }

    private boolean read(String method, Map<String, Object> result) {
        if (method.equals("types")) {
            result.put("types", deployments.describe());
        }
        return result.size() > 1;
    }

    private boolean change(String method, ByteReader in) {
        switch (method) {
            case "deploy" -> deployments.deploy(next(in, Long.class), next(in, byte[].class), next(in, Map.class));
            case "$fence" -> deployments.fence(next(in, String.class), next(in, Long.class), next(in, String.class));
            default -> {
                return false;
            }
        }
        ownCalls.forgetWhatIsDue();
        return true;
    }

    private static <T> T next(ByteReader in, Class<T> kind) {
        Object value = Values.read(in);
        if (value == null || !kind.isInstance(value)) {
            throw new MalformedException("expected " + kind.getSimpleName());
        }
        return kind.cast(value);
    }
}
