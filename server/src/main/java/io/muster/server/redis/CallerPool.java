package io.muster.server.redis;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;

/** Makes any number of a connection's changes at once. */
final class CallerPool {
    private final RedisCaller first;
    private final CallNumbers numbers = new CallNumbers();
    private final Deque<RedisCaller> idle = new ArrayDeque<>();
    private boolean closed;

    CallerPool(RedisCaller first) {
        this.first = first;
    }

    void call(ByteWriter operation, BiConsumer<Status, ByteReader> answer) {
        RedisCaller caller = idle.isEmpty() ? first.sibling(numbers) : idle.pop();
        caller.call(
                out -> {
                    caller.writeHeader(out, false, caller.homeNamespace(), CallHeader.NO_WAIT_LIMIT);
                    out.raw(operation.array(), 0, operation.size());
                },
                (status, result) -> {
                    idle.push(caller);
                    answer.accept(status, result);
                    if (closed) {
                        close();
                    }
                });
    }

    /** Calls that are under way end as usual, and their answers may lead to more. */
    void close() {
        closed = true;
        idle.forEach(RedisCaller::close);
        idle.clear();
    }
}
