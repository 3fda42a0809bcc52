package io.muster.node;

import io.muster.node.flow.NodeCondition;
import io.muster.node.relay.RelayBudget;
import io.muster.node.status.Pressure;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a node's {@link Pressure} from second to second, and logs when trouble begins, lasts and ends. */
final class PressureWatch {
    private static final Logger LOG = LoggerFactory.getLogger(PressureWatch.class);
    private static final long SAMPLE_MILLIS = 1000;
    private static final int SAMPLES_KEPT = 60;
    private static final long REMINDER_MILLIS = 60_000;

    /** The node at one moment. The counts are since its start. */
    record Reading(
            long stateBytes,
            boolean diskLow,
            long diskRoomBytes,
            long heldBackCalls,
            boolean holdsCalls,
            long refusedCalls) {}

    private final long stateLimitBytes;
    private final Supplier<Reading> node;
    private final Deque<Long> earlierRefusals = new ArrayDeque<>();
    private long lastHeldBackCalls;
    private long heldBackSeconds;
    private long nextSampleAt;
    private int loggedWarnings;
    private long loggedAt;

    PressureWatch(long stateLimitBytes, NodeCondition condition, RelayBudget relays) {
        this(
                stateLimitBytes,
                () -> new Reading(
                        condition.stateBytes(),
                        condition.isDiskLow(),
                        condition.diskRoomForReplicas(),
                        relays.heldBackCalls(),
                        relays.holdsCalls(),
                        relays.refusedCalls()));
    }

    PressureWatch(long stateLimitBytes, Supplier<Reading> node) {
        this.stateLimitBytes = stateLimitBytes;
        this.node = node;
        earlierRefusals.add(0L);
    }

    void tick(long now) {
        if (now < nextSampleAt) {
            return;
        }
        Reading reading = node.get();
        nextSampleAt = now + SAMPLE_MILLIS;
        boolean heldBack = reading.holdsCalls || reading.heldBackCalls != lastHeldBackCalls;
        heldBackSeconds = heldBack ? heldBackSeconds + 1 : 0;
        lastHeldBackCalls = reading.heldBackCalls;
        earlierRefusals.add(reading.refusedCalls);
        if (earlierRefusals.size() > SAMPLES_KEPT) {
            earlierRefusals.remove();
        }
        log(now, pressure());
    }

    Pressure pressure() {
        Reading reading = node.get();
        return new Pressure(
                reading.stateBytes,
                stateLimitBytes,
                reading.diskLow,
                reading.diskRoomBytes,
                reading.heldBackCalls,
                heldBackSeconds,
                reading.refusedCalls,
                reading.refusedCalls - earlierRefusals.element());
    }

    private void log(long now, Pressure pressure) {
        List<String> warnings = pressure.warnings();
        if (warnings.isEmpty() && loggedWarnings > 0) {
            LOG.info("This node is no longer short of room");
        } else if (!warnings.isEmpty() && (warnings.size() > loggedWarnings || now >= loggedAt + REMINDER_MILLIS)) {
            warnings.forEach(warning -> LOG.warn("This node {}", warning));
            loggedAt = now;
        }
        loggedWarnings = warnings.size();
    }
}
