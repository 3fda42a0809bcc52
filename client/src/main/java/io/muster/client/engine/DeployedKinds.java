package io.muster.client.engine;

import io.muster.client.engine.Request.Kind;
import io.muster.protocol.BuiltInMethods;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which methods of deployed types wait, for the generic calls that do not say. A client asks before it sends one, since the
 * cluster may be out of reach by the time that the call is given up. A deploy may change the answer, so it soon expires.
 */
final class DeployedKinds {
    private record Answer(Kind kind, long expiresAt) {}

    private final Map<List<String>, Answer> byTypeAndMethod = new HashMap<>();
    private final Set<List<String>> givenUp = new HashSet<>();

    /** Improves the request's guess. It is sure if the answer about its method has not expired. */
    void correct(Request<?> request, long now) {
        Answer known = request.kindIsGuessed ? byTypeAndMethod.get(keyOf(request.payload)) : null;
        if (known != null) {
            request.kind = known.kind;
            request.kindIsGuessed = now >= known.expiresAt;
        }
    }

    static Call questionAbout(Request<?> request, long now) {
        request.askedKindAt = now;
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
            request.kind = waits ? Kind.BOUNDED_WAIT : Kind.CHANGE;
            request.kindIsGuessed = false;
            long expiresAt = request.askedKindAt + BuiltInMethods.WAITS_ANSWER_MILLIS * Time.MILLIS;
            byTypeAndMethod.put(keyOf(request.payload), new Answer(request.kind, expiresAt));
        }
    }

    void gaveUp(Call call) {
        if (call.isDeployedWait()) {
            givenUp.add(keyOf(call.payload));
        }
    }

    /** Whether it is a generic call of a method of which a wait has ever been given up. */
    boolean mayRepeatWait(Request<?> request) {
        return request.kindIsGuessed && givenUp.contains(keyOf(request.payload));
    }

    private static List<String> keyOf(Payload payload) {
        EncodedOperation operation = payload.current();
        return List.of(operation.type, operation.method);
    }
}
