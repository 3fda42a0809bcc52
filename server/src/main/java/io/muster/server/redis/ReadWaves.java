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

    private final RedisCaller first;
    private final List<RedisCaller> callers = new ArrayList<>();
    private final WaveSize size = new WaveSize(LEAST_SLOTS, LEAST_READS, LEAST_READS, MOST_READS);
    private int unanswered;

    ReadWaves(RedisCaller first) {
        this.first = first;
    }

    /** The reads at the head of the queue, or none if waves would not help. */
    List<RedisScript.Step> choose(Iterable<RedisRequest> queue) {
        return size
                .choose(
                        queue,
                        request ->
                                Objects.requireNonNull(request.step).command().onlyReads())
                .stream()
                .map(request -> Objects.requireNonNull(request.step))
                .toList();
    }

    /** Gives the replies of as many reads, from the first on, as can be trusted. The others have not happened. */
    void run(List<RedisScript.Step> reads, int protocol, Consumer<List<byte[]>> then) {
        peek(
                reads,
                protocol,
                earlier -> peek(reads.subList(0, earlier.size()), protocol, later -> {
                    List<byte[]> replies = trusted(earlier, later);
                    size.adapt(reads.size(), replies.size());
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
