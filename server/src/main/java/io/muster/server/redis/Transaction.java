package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.RedisScript;
import io.muster.ext.redis.Resp;
import io.muster.protocol.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** The commands between MULTI and EXEC. They must fit one call, or else none of them runs. */
final class Transaction {
    private static final Set<String> ANSWERED_BY_NODE = Set.of("ping", "echo", "select");

    private final List<RedisScript.Step> steps = new ArrayList<>();

    /** Those that touch no object, by their places among all the commands. The node answers them itself. */
    private final Map<Integer, RedisRequest> own = new HashMap<>(0);

    private int slot = RedisRequest.NO_SLOT;
    private long weight;
    private boolean spoiled;
    private boolean refused;

    void add(RedisRequest request) {
        requireNotRefused();
        if (request.step == null && !ANSWERED_BY_NODE.contains(request.keyword)) {
            throw spoil(Objects.requireNonNullElseGet(
                    request.problem,
                    () -> new RedisError("ERR '" + request.keyword + "' is not supported in a transaction")));
        }
        if (request.step != null && slot != RedisRequest.NO_SLOT && request.slot != slot) {
            throw spoil(RedisError.crossSlot());
        }
        if (size() == RedisScript.MAX_STEPS || weight + request.weight > CommandDecoder.MAX_COMMAND_BYTES) {
            throw spoil(new RedisError(
                    "ERR a transaction takes " + RedisScript.MAX_STEPS + " commands and 16 MiB at most"));
        }
        weight += request.weight;
        if (request.step == null) {
            own.put(size(), request);
        } else {
            slot = request.slot;
            steps.add(request.step);
        }
    }

    /** Takes the steps' replies, and puts the node's own between them. */
    void writeReplies(ByteReader ofSteps, Resp reply, Consumer<RedisRequest> answer) {
        reply.array(size());
        int start = ofSteps.position();
        for (int place = 0; !own.isEmpty() && place < size(); place++) {
            if (!own.containsKey(place)) {
                skipReply(ofSteps);
                continue;
            }
            reply.out().raw(ofSteps.array(), start, ofSteps.position() - start);
            start = ofSteps.position();
            try {
                answer.accept(own.get(place));
            } catch (RedisError error) {
                reply.error(error.reply());
            }
        }
        reply.out().raw(ofSteps.array(), start, ofSteps.position() + ofSteps.remaining() - start);
    }

    private static void skipReply(ByteReader in) {
        for (int left = 1; left > 0; left--) {
            int kind = in.u8();
            int start = in.position();
            while (in.peek() != '\r') {
                in.skip(1);
            }
            String line = new String(in.array(), start, in.skip(2) - start, UTF_8);
            switch (kind) {
                case '$' -> in.skip(line.equals("-1") ? 0 : Integer.parseInt(line) + 2);
                case '*' -> left += Integer.parseInt(line);
                case '%' -> left += 2 * Integer.parseInt(line);
                default -> {}
            }
        }
    }

    private int size() {
        return steps.size() + own.size();
    }

    long weight() {
        return weight;
    }

    List<RedisScript.Step> steps() {
        requireNotRefused();
        if (spoiled) {
            throw new RedisError("EXECABORT Transaction discarded because of previous errors.");
        }
        return steps;
    }

    /** Frees its commands. It stays open, or those that follow would run by themselves. */
    void refuse() {
        refused = true;
        steps.clear();
        own.clear();
        weight = 0;
    }

    private void requireNotRefused() {
        if (refused) {
            throw new RedisError("OOM this node has no room to keep the transaction open; none of it will run");
        }
    }

    private RedisError spoil(RedisError error) {
        spoiled = true;
        return error;
    }
}
