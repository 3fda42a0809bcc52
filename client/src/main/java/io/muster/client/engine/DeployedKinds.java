package io.muster.client.engine;

import io.muster.client.engine.Request.Kind;
import io.muster.protocol.BuiltInMethods;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which methods of deployed types wait, for the generic calls that do not say. A client asks before it first sends one, since
 * the cluster may be out of reach by the time that the call is given up.
 */
final class DeployedKinds {
    private final Map<List<String>, Kind> byTypeAndMethod = new HashMap<>();

    /** Replaces the request's guess, if its method is known. */
    void correct(Request<?> request) {
        Kind known = request.kindIsGuessed ? byTypeAndMethod.get(keyOf(request.payload)) : null;
        if (known != null) {
            request.kind = known;
            request.kindIsGuessed = false;
        }
    }

    static Call questionAbout(Request<?> request) {
        EncodedOperation operation = request.payload.current();
        Call question = Call.ofClient(
                Call.Identity.NONE,
                Kind.UNRECORDED,
                Operations.of(operation.type, operation.object, BuiltInMethods.WAITS_QUESTION, operation.method));
        question.precedes = request.payload;
        return question;
    }

    void answered(Request<?> request, Result answer) {
        if (answer.value() instanceof Boolean waits) {
            byTypeAndMethod.put(keyOf(request.payload), waits ? Kind.BOUNDED_WAIT : Kind.CHANGE);
            correct(request);
        }
    }

    /** A generic call may repeat this one, and must not be told that it did not happen because its question went unanswered. */
    void gaveUp(Call call) {
        if (call.isDeployedWait()) {
            byTypeAndMethod.putIfAbsent(keyOf(call.payload), Kind.BOUNDED_WAIT);
        }
    }

    private static List<String> keyOf(Payload payload) {
        EncodedOperation operation = payload.current();
        return List.of(operation.type, operation.method);
    }
}
