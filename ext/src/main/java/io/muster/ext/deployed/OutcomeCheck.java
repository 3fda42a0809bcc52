package io.muster.ext.deployed;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to run a {@link UserOutcome}'s calls again, after the object has moved on. A call that passed a limit at the
 * primary is not among them, so it never runs anywhere else.
 */
public record OutcomeCheck(String type, byte[] before, List<Call> calls, byte[] after) {
    private static final int BYTES_PER_CALL = 64;

    record Call(byte[] request, byte[] result) {}

    /** A method that came out differently, if one did, and how long the calls took. */
    public record Verdict(@Nullable String differing, long nanos) {}

    /** Call it before the outcome is applied. */
    public static OutcomeCheck of(UserOutcome outcome, UserObject object) {
        List<Call> calls = outcome.endings().stream()
                .filter(UserOutcome.Ending::checkable)
                .map(ending -> new Call(object.request(ending.call()), ending.result()))
                .toList();
        return new OutcomeCheck(
                object.typeName(), object.state(), calls, Objects.requireNonNullElse(outcome.state(), object.state()));
    }

    public long bytes() {
        return before.length
                + after.length
                + calls.stream()
                        .mapToLong(call -> BYTES_PER_CALL + call.request.length + call.result.length)
                        .sum();
    }

    public Verdict run(Program program) {
        try {
            return runCalls(program);
        } catch (Program.Unavailable _) {
            return new Verdict(null, 0);
        }
    }

    private Verdict runCalls(Program program) {
        long nanos = 0;
        byte[] own = before;
        String changer = null;
        for (Call call : calls) {
            ByteReader request = new ByteReader(call.request);
            String method = request.text();
            Program.Run run = program.run(type, own, method, request);
            nanos += run.nanos();
            if (!run.repeatable()) {
                return new Verdict(null, nanos);
            }
            if (!agree(run.result(), call.result)) {
                return new Verdict(method, nanos);
            }
            changer = changer == null || run.state() != own ? method : changer;
            own = run.state();
        }
        return new Verdict(Arrays.equals(own, after) ? null : changer, nanos);
    }

    /** Not an exception's message, which the JVM leaves out once code is compiled. */
    private static boolean agree(byte @Nullable [] own, byte[] logged) {
        if (own == null || logged[0] != Status.OK.code()) {
            return own != null && own[0] == logged[0];
        }
        return Arrays.equals(own, logged);
    }
}
