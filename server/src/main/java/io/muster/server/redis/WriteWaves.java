package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.ext.redis.RedisScript;
import io.muster.ext.redis.Wave;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a pipeline's writes to unrelated keys in order, in four trips however many they are. See {@link Wave}. */
final class WriteWaves {
    /** Fewer are written about as quickly one after another, and with no locks. */
    private static final int LEAST_SLOTS = 8;

    /** A wave goes on without a slot that is this slow, so that one group's failover does not keep the others' locked. */
    private static final long HOLD_MILLIS = 50;

    /** More connections fill the log's batches by themselves, and waves would only add work and lock each other out. */
    private static final int MOST_PIPELINING = 8;

    static final byte[] UNKNOWN =
            "-NO_ANSWER the command may have run, or may yet (the outcome is unknown)\r\n".getBytes(UTF_8);

    private final RedisCaller first;
    private final AtomicInteger pipelining;
    private CallerPool callers;
    private final WaveSize size = new WaveSize(LEAST_SLOTS, 2 * LEAST_SLOTS, Wave.MOST_COMMANDS, Wave.MOST_COMMANDS);
    private boolean busy;
    private boolean counted;

    WriteWaves(RedisCaller first, AtomicInteger pipelining) {
        this.pipelining = pipelining;
        this.first = first;
        callers = new CallerPool(first);
    }

    void noteQueued(int commands) {
        if (counted != (commands >= LEAST_SLOTS)) {
            counted = !counted;
            pipelining.addAndGet(counted ? 1 : -1);
        }
    }

    /**
     * The commands at the head of the queue, or none if a wave would not help. Only the first key's group can end a wave,
     * so it locks no key that could otherwise be served while that group cannot.
     */
    List<RedisRequest> choose(Iterable<RedisRequest> queue) {
        if (!counted || pipelining.get() > MOST_PIPELINING) {
            return List.of();
        }
        List<RedisRequest> chosen = size.choose(
                queue,
                request -> Wave.takes(stepOf(request))
                        && first.shareReplicas(queue.iterator().next().slot, request.slot));
        return chosen.stream().allMatch(request -> stepOf(request).command().onlyReads()) ? List.of() : chosen;
    }

    /** Gives the replies of as many commands, from the first on, as have run. The others have not happened. */
    void run(List<RedisRequest> commands, int protocol, Consumer<List<byte[]>> then) {
        busy = true;
        new Run(commands, protocol, replies -> {
                    busy = false;
                    size.adapt(commands.size(), replies.size());
                    then.accept(replies);
                })
                .open();
    }

    boolean isBusy() {
        return busy;
    }

    /** A wave that is under way goes on, or its keys would stay locked until it was overdue. */
    void close() {
        noteQueued(0);
        callers.close();
    }

    /** The connection has another role. */
    void renew() {
        close();
        callers = new CallerPool(first);
    }

    private static RedisScript.Step stepOf(RedisRequest request) {
        return Objects.requireNonNull(request.step);
    }

    /** One slot's commands, by their places in the wave. */
    private static final class Part {
        final int slot;
        final List<Integer> places = new ArrayList<>();
        boolean held;

        Part(int slot) {
            this.slot = slot;
        }
    }

    private final class Run {
        private final List<RedisRequest> commands;
        private final int protocol;
        private final Consumer<List<byte[]>> then;
        private final Wave wave;
        private final Map<Integer, Part> parts = new LinkedHashMap<>();
        private @Nullable Future<?> holdTimer;
        private int unanswered;
        private boolean leftToOthers;

        Run(List<RedisRequest> commands, int protocol, Consumer<List<byte[]>> then) {
            this.commands = commands;
            this.protocol = protocol;
            this.then = then;
            wave = new Wave(ThreadLocalRandom.current().nextLong(), commands.getFirst().slot);
            for (int place = 0; place < commands.size(); place++) {
                parts.computeIfAbsent(commands.get(place).slot, Part::new)
                        .places
                        .add(place);
            }
        }

        void open() {
            long[] slots = parts.keySet().stream().mapToLong(slot -> slot).toArray();
            callers.call(wave.open(slots), (status, result) -> {
                if (isTrue(status, result)) {
                    unanswered = parts.size();
                    holdTimer = first.after(HOLD_MILLIS, this::decide);
                    parts.values().forEach(this::hold);
                } else {
                    then.accept(List.of());
                }
            });
        }

        private void hold(Part part) {
            long[] places = part.places.stream().mapToLong(place -> place).toArray();
            List<RedisScript.Step> steps = part.places.stream()
                    .map(place -> stepOf(commands.get(place)))
                    .toList();
            callers.call(wave.hold(part.slot, places, new RedisScript(protocol, false, steps)), (status, result) -> {
                boolean held = isTrue(status, result);
                if (holdTimer != null) {
                    part.held = held;
                    if (--unanswered == 0) {
                        decide();
                    }
                } else if (held) {
                    release(part);
                }
            });
        }

        private void decide() {
            Objects.requireNonNull(holdTimer).cancel(false);
            holdTimer = null;
            int count = parts.values().stream()
                    .filter(part -> !part.held)
                    .mapToInt(part -> part.places.getFirst())
                    .min()
                    .orElse(commands.size());
            List<Part> counting = new ArrayList<>();
            for (Part part : parts.values()) {
                if (part.places.getFirst() < count) {
                    counting.add(part);
                } else if (part.held) {
                    release(part);
                }
            }
            callers.call(wave.decide(count), (status, result) -> {
                if (status != Status.OK) {
                    then.accept(List.of(unknown(count)));
                } else if (Objects.equals(Values.read(result), 0L)) {
                    counting.forEach(this::release);
                    end(List.of());
                } else {
                    byte[][] replies = unknown(count);
                    unanswered = counting.size();
                    counting.forEach(part -> run(part, replies));
                }
            });
        }

        private void run(Part part, byte[][] replies) {
            callers.call(wave.run(part.slot, replies.length), (status, result) -> {
                leftToOthers |= status != Status.OK;
                if (status == Status.OK && Values.read(result) instanceof List<?> own) {
                    for (int i = 0; i < own.size(); i++) {
                        replies[part.places.get(i)] = (byte[]) own.get(i);
                    }
                }
                if (--unanswered == 0) {
                    end(List.of(replies));
                }
            });
        }

        private void release(Part part) {
            callers.call(wave.run(part.slot, 0), (_, _) -> {});
        }

        private void end(List<byte[]> replies) {
            if (!leftToOthers) {
                callers.call(wave.close(), (_, _) -> {});
            }
            then.accept(replies);
        }

        private byte[][] unknown(int count) {
            byte[][] replies = new byte[count][];
            Arrays.fill(replies, UNKNOWN);
            return replies;
        }
    }

    private static boolean isTrue(Status status, ByteReader result) {
        return status == Status.OK && Boolean.TRUE.equals(Values.read(result));
    }
}
