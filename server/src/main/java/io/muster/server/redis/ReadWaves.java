package io.muster.server.redis;

import io.muster.ext.redis.Peek;
import io.muster.ext.redis.RedisScript;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipeline's reads of unrelated keys side by side, and still in order. All are sent at once, and when all are back,
 * all are sent again. Keys whose versions did not change held their values together, between the two waves, so their
 * reads may be said to have run then, one after another.
 */
final class ReadWaves {
    /** Fewer keys are read as quickly one after another. */
    private static final int LEAST_SLOTS = 3;

    private static final int LEAST_READS = 8;
    private static final int MOST_READS = 128;
    private static final int MOST_BYTES = 64 << 10;
    private static final int LONGEST_REST = 1024;

    private final RedisCaller first;
    private final List<RedisCaller> callers = new ArrayList<>();
    private int mostReads = LEAST_READS;
    /** After waves that gained nothing, so many are left out, since the keys are probably large or ever changing. */
    private int rest;

    private int restLeft;
    private int unanswered;

    ReadWaves(RedisCaller first) {
        this.first = first;
    }

    /** The reads at the head of the queue, or none if waves would not help. */
    List<RedisScript.Step> choose(Iterable<RedisRequest> queue) {
        List<RedisScript.Step> reads = new ArrayList<>();
        int slots = 0;
        int lastSlot = RedisRequest.NO_SLOT;
        int weight = 0;
        for (RedisRequest request : queue) {
            weight += request.weight;
            if (request.step == null
                    || !request.step.command().onlyReads()
                    || reads.size() == mostReads
                    || weight > MOST_BYTES) {
                break;
            }
            reads.add(request.step);
            slots += request.slot == lastSlot ? 0 : 1;
            lastSlot = request.slot;
        }
        if (slots >= LEAST_SLOTS && restLeft == 0) {
            return reads;
        }
        restLeft = Math.max(0, restLeft - 1);
        return List.of();
    }

    /** Gives the replies of as many reads, from the first on, as can be trusted. The others have not happened. */
    void run(List<RedisScript.Step> reads, int protocol, Consumer<List<byte[]>> then) {
        peek(
                reads,
                protocol,
                earlier -> peek(reads.subList(0, earlier.size()), protocol, later -> {
                    List<byte[]> replies = trusted(earlier, later);
                    adapt(reads.size(), replies.size());
                    then.accept(replies);
                }));
    }

    boolean isBusy() {
        return unanswered > 0;
    }

    void close() {
        callers.forEach(RedisCaller::close);
        callers.clear();
    }

    /** The first read whose key has changed still counts, by its later value, since it comes after all before it. */
    private static List<byte[]> trusted(List<Peek> earlier, List<Peek> later) {
        List<byte[]> replies = new ArrayList<>();
        for (int i = 0; i < later.size(); i++) {
            replies.add(later.get(i).reply());
            if (later.get(i).version() != earlier.get(i).version()) {
                break;
            }
        }
        return replies;
    }

    private void adapt(int asked, int trusted) {
        mostReads = Math.clamp(2L * (trusted == asked ? mostReads : trusted), LEAST_READS, MOST_READS);
        rest = trusted >= LEAST_SLOTS ? 0 : Math.clamp(2L * rest, LEAST_READS, LONGEST_REST);
        restLeft = rest;
    }

    /** Gives the answers up to the first that failed or was too long. */
    private void peek(List<RedisScript.Step> reads, int protocol, Consumer<List<Peek>> then) {
        List<@Nullable Peek> answers = new ArrayList<>();
        unanswered = reads.size();
        if (reads.isEmpty()) {
            then.accept(List.of());
        }
        for (RedisScript.Step read : reads) {
            int place = answers.size();
            answers.add(null);
            if (callers.size() == place) {
                callers.add(first.sibling());
            }
            callers.get(place).call(new RedisScript(protocol, false, List.of(read)), Peek.METHOD, (status, result) -> {
                answers.set(place, status == Status.OK ? Peek.read(result) : null);
                if (--unanswered == 0) {
                    then.accept(answers.stream()
                            .takeWhile(Objects::nonNull)
                            .map(Objects::requireNonNull)
                            .toList());
                }
            });
        }
    }
}
