package io.muster.state;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;

/** One run of a named client, from which numbered calls are made. */
public record Run(String name, long turn, long floor, long namespace) {
    public static Run of(String name, long turn) {
        return new Run(name, turn, 1, CallHeader.DEFAULT_NAMESPACE);
    }

    public Run from(long newFloor) {
        return new Run(name, turn, newFloor, namespace);
    }

    public Run in(long generation) {
        return new Run(name, turn, floor, generation);
    }

    public CallView add(long number, String counter) {
        return call(number, "counter", counter, "add", 1);
    }

    public CallView add(long number, boolean besideNext, long context, String counter) {
        return make(
                new CallNumber(number, floor, turn, besideNext, context),
                0,
                CallHeader.NO_WAIT_LIMIT,
                "counter",
                counter,
                "add",
                1);
    }

    public CallView awaitValue(long number, int flags, long limitMillis, String value) {
        return make(new CallNumber(number, floor, turn, false, 0), flags, limitMillis, "value", value, "await");
    }

    public CallView call(long number, String type, String object, String method, Object... arguments) {
        return make(
                new CallNumber(number, floor, turn, false, 0),
                0,
                CallHeader.NO_WAIT_LIMIT,
                type,
                object,
                method,
                arguments);
    }

    private CallView make(
            CallNumber number, int flags, long limit, String type, String object, String method, Object... arguments) {
        ByteWriter out = new ByteWriter();
        CallHeader.numbered(out, flags, namespace, limit, name.getBytes(StandardCharsets.UTF_8), number);
        Operation.begin(out, type, object, method);
        for (Object argument : arguments) {
            Values.write(out, argument);
        }
        return new CallView().wrap(out.toArray(), 0, out.size());
    }
}
