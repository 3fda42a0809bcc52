package io.muster.server.redis;

import io.muster.ext.redis.RedisCommand;
import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.RedisScript;
import io.muster.ext.redis.Scalars;
import io.muster.state.core.Slots;
import org.jspecify.annotations.Nullable;

/** One command as a client sent it. */
final class RedisRequest {
    static final int NO_SLOT = -1;

    final byte[][] words;
    final String keyword;

    /** The memory that it holds, which is more than it takes in a script. */
    final int weight;

    /** Null unless it is a well-formed command on objects. */
    final RedisScript.@Nullable Step step;

    /** Why a command on objects cannot run. */
    final @Nullable RedisError problem;

    final int slot;

    /** Null unless it is a {@code MUSTER.CALL} that names a method. */
    final @Nullable CallTarget target;

    RedisRequest(byte[][] words, int weight) {
        this.words = words;
        this.weight = weight;
        keyword = Scalars.keyword(words[0]);
        target = keyword.equals(CallTarget.KEYWORD) ? CallTarget.of(words) : null;
        RedisCommand command = RedisCommand.named(keyword);
        int found = NO_SLOT;
        RedisError refusal = null;
        try {
            found = command == null ? NO_SLOT : slotOf(command, words);
        } catch (RedisError error) {
            refusal = error;
        }
        slot = found;
        problem = refusal;
        step = command == null || refusal != null ? null : new RedisScript.Step(command, words);
    }

    boolean mayWait() {
        return target != null && target.mayWait();
    }

    boolean mayTake() {
        return target != null && target.takes();
    }

    void needWords(int least, int most) {
        if (words.length < least || words.length > most) {
            throw RedisError.arity(keyword);
        }
    }

    private static int slotOf(RedisCommand command, byte[][] words) {
        int slot = NO_SLOT;
        for (byte[] key : command.keysOf(words)) {
            int other = Slots.ofName(key, 0, key.length);
            if (slot != NO_SLOT && other != slot) {
                throw RedisError.crossSlot();
            }
            slot = other;
        }
        return slot;
    }
}
