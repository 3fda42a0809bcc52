package io.muster.state.methods;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWriter.ArrayForm;
import io.muster.protocol.Values;
import io.muster.state.Caller;
import java.util.Random;
import java.util.function.Function;

/** What a {@link Usage} may draw on to prepare an object for one call of a {@link Series}. */
final class Scene {
    private static final long PREPARER = 1L << 40;

    private final String type;
    private final Payload payload;
    private final Function<CallView, Object> group;
    private final Random random = new Random(1);
    private long sequence;

    String object = "";

    /** Counts the series' calls to that object, from 0. */
    int index;

    Scene(String type, Payload payload, Function<CallView, Object> group) {
        this.type = type;
        this.payload = payload;
        this.group = group;
    }

    /** Makes a call that is not measured, and returns its answer. */
    Object prepare(String method, Object... arguments) {
        Object answer = group.apply(call(Caller.generated(PREPARER, ++sequence), method, arguments));
        assertThat(answer instanceof Status).as("%s gives %s", method, answer).isFalse();
        return answer;
    }

    CallView call(Caller caller, String method, Object... arguments) {
        ArrayForm form = payload.isWhole()
                ? ArrayForm.WHOLE
                : Operation.arrayFormFor(
                        type, method, at -> at >= arguments.length || Operation.meansSum(arguments[at]));
        ByteWriter out = new ByteWriter().raw(caller.call(type, object, method).bytes());
        for (Object argument : arguments) {
            Values.write(out, argument, form);
        }
        return new CallView().wrap(out.toArray(), 0, out.size());
    }

    Object payload() {
        return payload.draw().apply(random);
    }

    String key() {
        return "key " + index;
    }

    byte[] leaseKey() {
        return new ByteWriter().i64(1).i64(index).toArray();
    }

    /** A number for a worker, a batch or a desk. */
    long id() {
        return index + 1L;
    }

    long[] task() {
        return new long[] {index};
    }
}
