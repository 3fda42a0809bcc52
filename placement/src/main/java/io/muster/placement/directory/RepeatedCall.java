package io.muster.placement.directory;

import io.muster.placement.map.LocalNode;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A system call that a node makes again and again, never two at a time, and with a pause after a failure. */
public final class RepeatedCall {
    private static final Logger LOG = LoggerFactory.getLogger(RepeatedCall.class);
    private static final long PAUSE_MILLIS = 200;

    private final LocalNode node;
    private final String type;
    private boolean running;
    private long notBeforeMillis;

    public RepeatedCall(LocalNode node, String type) {
        this.node = node;
        this.type = type;
    }

    public boolean isFree() {
        return !running && node.nowMillis() >= notBeforeMillis;
    }

    public void read(String method, List<?> arguments, Consumer<@Nullable Object> onSuccess) {
        call(SystemTypes.objectOf(type), method, arguments, false, onSuccess);
    }

    public void write(String method, List<?> arguments, Consumer<@Nullable Object> onSuccess) {
        call(SystemTypes.objectOf(type), method, arguments, true, onSuccess);
    }

    void call(String name, String method, List<?> arguments, boolean logged, Consumer<@Nullable Object> onSuccess) {
        running = true;
        node.call(type, name, method, arguments, logged, result -> {
            running = false;
            if (Status.of(result[0]) == Status.OK) {
                onSuccess.accept(Values.in(result));
            } else {
                String message = new String(result, 1, result.length - 1, StandardCharsets.UTF_8);
                LOG.debug("{} {} failed with {}: {}", type, method, Status.of(result[0]), message);
                pause(PAUSE_MILLIS);
            }
        });
    }

    public void pause(long millis) {
        notBeforeMillis = node.nowMillis() + millis;
    }
}
