package io.muster.server.redis;

import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.RedisScript;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The commands between MULTI and EXEC. They must fit one call, or else none of them runs. */
final class Transaction {

    private final List<RedisScript.Step> steps = new ArrayList<>();
    private int slot = RedisRequest.NO_SLOT;
    private long weight;
    private boolean spoiled;
    private boolean refused;

    void add(RedisRequest request) {
        requireNotRefused();
        if (request.step == null) {
            throw spoil(Objects.requireNonNullElseGet(
                    request.problem,
                    () -> new RedisError("ERR '" + request.keyword + "' is not supported in a transaction")));
        }
        if (slot != RedisRequest.NO_SLOT && request.slot != slot) {
            throw spoil(RedisError.crossSlot());
        }
        if (steps.size() == RedisScript.MAX_STEPS || weight + request.weight > CommandDecoder.MAX_COMMAND_BYTES) {
            throw spoil(new RedisError(
                    "ERR a transaction takes " + RedisScript.MAX_STEPS + " commands and 16 MiB at most"));
        }
        slot = request.slot;
        weight += request.weight;
        steps.add(request.step);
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
