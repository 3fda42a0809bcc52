package io.muster.client.engine;

import io.muster.client.engine.Call.Identity;
import io.muster.client.engine.Request.Kind;
import io.muster.protocol.Status;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Asks an object whether a call's old result still holds, before a caller is given it. */
final class Confirmation {
    /** Renewing for this long asks whether a lease that has no time to live is still held. */
    private static final long LONGEST_TTL_MILLIS = 1L << 40;

    final Call call;
    final Result old;
    final Call question;

    private final MethodEffect effect;

    Confirmation(Call call, Result old, ProgramOrder program) {
        this.call = call;
        this.old = old;
        effect = call.effect();
        question = question(call.payload.current(), program);
        question.waitLimitAt = call.waitLimitAt;
    }

    /**
     * For a replayed call on a lease, also if its record has gone or finds no room, and for a resumed wait whose lease or round may be from
     * long ago.
     */
    static boolean isNeeded(Call call, Result result) {
        if (result.status() == Status.NO_ROOM) {
            return call.isNamed() && call.effect().actsOnLease();
        }
        if (result.status() == Status.SUPERSEDED || result.status() == Status.EXPIRED) {
            return call.identity == Identity.PROGRAM_ORDER && call.effect().actsOnLease();
        }
        if (result.status() != Status.OK || !call.resumed) {
            return result.status() == Status.CONFIRM;
        }
        return call.effect() == MethodEffect.ACQUIRE || (call.effect() == MethodEffect.ARRIVAL && call.retry);
    }

    /** What the call comes to, or null if it must be made afresh. */
    @Nullable
    Result verdict(Result answer) {
        boolean replay = old.status() == Status.CONFIRM;
        if (answer.status() != Status.OK) { // The call itself was made, and another run may have made what follows.
            call.inDoubt = true;
            Status status = call.payload instanceof Chain ? Status.NO_ANSWER : answer.status();
            return new Result(status, null, "its earlier result could not be confirmed: " + answer.message());
        }
        if (replay) {
            return effect == MethodEffect.RELEASE ? new Result(Status.OK, Boolean.valueOf(old.message()), "") : answer;
        }
        if (effect.actsOnLease()) {
            return answer;
        }
        if (effect == MethodEffect.ACQUIRE) {
            return Boolean.TRUE.equals(answer.value()) ? old : null;
        }
        if (Objects.equals(answer.note(), old.note())
                && answer.value() instanceof Map<?, ?> status
                && status.get("round") instanceof Long round
                && round > (Long) Objects.requireNonNull(old.value())) {
            return old;
        }
        call.inDoubt = true;
        return new Result(
                Status.DELETED,
                null,
                "the wait that was given up was released, and its barrier has been deleted since");
    }

    /** Whether the question failed in a way that says nothing of the lease, which may well be held. */
    boolean leavesLeaseInDoubt(Result answer) {
        return effect == MethodEffect.ACQUIRE
                && switch (answer.status()) {
                    case OK, WAIT_LIMIT, DELETED, FAILED, WRONG_TYPE, NO_NAMESPACE, DROPPED -> false;
                    default -> true;
                };
    }

    private Call question(EncodedOperation operation, ProgramOrder program) {
        String object = operation.object;
        if (effect == MethodEffect.ARRIVAL) {
            return Call.ofClient(Identity.NONE, Kind.READ, Operations.of("barrier", object, "status"));
        }
        if (effect != MethodEffect.ACQUIRE) {
            return Call.ofClient(Identity.GENERATED, Kind.CHANGE, program.signed(operation));
        }
        List<@Nullable Object> arguments = new ArrayList<>(Operations.argumentsOf(operation.bytes()));
        if (old.status() == Status.CONFIRM) {
            String name = new String(program.name(), StandardCharsets.UTF_8);
            arguments.addAll(0, List.of(name, call.attempt(), Long.valueOf(old.message())));
            return Call.ofClient(
                    Identity.GENERATED,
                    Kind.WAIT,
                    Operations.of("semaphore", object, "reacquire", arguments.toArray()));
        }
        Object ttl = Objects.requireNonNullElse(arguments.size() > 1 ? arguments.get(1) : null, LONGEST_TTL_MILLIS);
        return Call.ofClient(
                Identity.GENERATED, Kind.CHANGE, Operations.of("semaphore", object, "renew", old.value(), ttl));
    }
}
