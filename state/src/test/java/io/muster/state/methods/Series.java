package io.muster.state.methods;

import io.muster.protocol.CallView;
import io.muster.state.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Calls of one usage with one kind of payload, either all to one object or each to an object of its own. */
record Series(Usage usage, Payload payload, boolean sharesObject) {
    static Stream<Series> of(Usage usage) {
        return usage.payloads().stream()
                .flatMap(payload -> Stream.of(new Series(usage, payload, true), new Series(usage, payload, false)));
    }

    /** Prepares the objects in a group for all the calls, and returns those. Both functions take a number from 0. */
    List<CallView> prepare(
            Function<CallView, Object> group, int count, IntFunction<String> names, IntFunction<Caller> callers) {
        Scene scene = new Scene(usage.type(), payload, group);
        List<CallView> calls = new ArrayList<>();
        for (int call = 0; call < count; call++) {
            scene.object = names.apply(sharesObject ? 0 : call);
            scene.index = sharesObject ? call : 0;
            Object[] arguments = usage.arguments().apply(scene).toArray();
            calls.add(scene.call(callers.apply(call), usage.method(), arguments));
        }
        return calls;
    }

    @Override
    public String toString() {
        return usage + ", with " + payload.name() + (sharesObject ? ", to one object" : ", to many objects");
    }
}
