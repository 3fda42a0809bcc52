package io.muster.ext.redis;

import static io.muster.ext.redis.ReplySizes.FRAMING_BYTES;

import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.map.LiveMap;
import io.muster.objects.simple.LiveCounter;
import io.muster.objects.simple.LiveValue;
import io.muster.objects.values.Key;
import io.muster.state.apply.Purpose;
import io.muster.state.core.Hashes;
import io.muster.state.namespace.StoredObject;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The most that some commands can add to their objects and put in their replies, if they run next and in order. It is
 * reckoned from their words and the stored sizes, so it is the same on every replica.
 */
final class ScriptBounds {
    private static final int FIELD_BYTES = 36;
    private static final int LONGEST_SUM_BYTES = 330;
    private static final int MOST_CELLS = 4096;
    private static final byte[] NO_FIELD = {};

    private final Keyspace space;

    // What earlier commands may have written. Keys share cells, which bounds the memory and only raises the estimates.
    private final long[] longestByField;
    private final long[] addedByHash;

    private long growth;
    private long replyBytes;
    private boolean onlyFrees = true;

    ScriptBounds(List<RedisScript.Step> steps, Keyspace space) {
        this.space = space;
        int cells = steps.size() <= 1 ? 1 : Math.min(MOST_CELLS, 16 * steps.size());
        longestByField = new long[cells];
        addedByHash = new long[cells];
        for (RedisScript.Step step : steps) {
            if (step.command().fits(step.words())) {
                countReply(step.command(), step.words());
                countWrites(step.command(), step.words());
            }
        }
    }

    /** As a footprint. It is positive if any command stores a value. */
    long growth() {
        return growth;
    }

    /** Of the stored values that are shown. Other replies are short enough to be charged afterwards. */
    long replyBytes() {
        return Math.min(replyBytes, RedisScript.MAX_REPLIES_BYTES);
    }

    Purpose purpose() {
        return onlyFrees ? Purpose.FREEING : Purpose.ORDINARY;
    }

    private void countReply(RedisCommand command, byte[][] words) {
        long before = replyBytes;
        byte[] key = words[1];
        switch (command) {
            case GET, MGET -> Arrays.stream(words).skip(1).forEach(this::showString);
            case GETSET, GETDEL, SET -> {
                if (command.returnsOldValue(words)) {
                    showString(key);
                }
            }
            case HGET, HMGET -> Arrays.stream(words).skip(2).forEach(field -> showField(key, field));
            case HGETALL -> showHash(key, true, true);
            case HKEYS -> showHash(key, true, false);
            case HVALS -> showHash(key, false, true);
            case STRLEN, EXISTS, TYPE, TTL, PTTL, HEXISTS, HSTRLEN, HLEN -> {}
            case SETNX, MSET, MSETNX, INCR, INCRBY, DECR, DECRBY, INCRBYFLOAT, DEL, UNLINK -> {}
            case HSET, HMSET, HSETNX, HDEL, HINCRBY, HINCRBYFLOAT -> {}
        }
        onlyFrees &= command.effect == Effect.SHRINKS
                || (command.onlyReads() && (replyBytes == before || replyBytes <= RedisScript.LONG_REPLIES_BYTES));
    }

    private void countWrites(RedisCommand command, byte[][] words) {
        byte[] key = words[1];
        switch (command) {
            case SET, SETNX, GETSET -> writeString(key, words[2].length);
            case MSET, MSETNX -> {
                for (int i = 1; i < words.length; i += 2) {
                    writeString(words[i], words[i + 1].length);
                }
            }
            case INCRBYFLOAT -> writeString(key, LONGEST_SUM_BYTES);
            case INCR, INCRBY, DECR, DECRBY -> {
                LiveObject object = space.peekAt(key);
                growth += object instanceof LiveCounter ? 0 : object == null ? newObjectBytes(key) : Long.BYTES;
            }
            case HSET, HMSET, HSETNX -> {
                LiveObject hash = writeHash(key);
                for (int i = 2; i < words.length; i += 2) {
                    writeField(hash, key, words[i], words[i + 1].length);
                }
            }
            case HINCRBY -> writeField(writeHash(key), key, words[2], 20);
            case HINCRBYFLOAT -> writeField(writeHash(key), key, words[2], LONGEST_SUM_BYTES);
            case GET, MGET, STRLEN, EXISTS, TYPE, TTL, PTTL, GETDEL, DEL, UNLINK -> {}
            case HGET, HMGET, HEXISTS, HSTRLEN, HLEN, HGETALL, HKEYS, HVALS, HDEL -> {}
        }
    }

    private void showString(byte[] key) {
        replyBytes += Math.max(ReplySizes.ofString(space.peekAt(key)), longestByField[cellOf(key, NO_FIELD)]);
    }

    private void showField(byte[] key, byte[] field) {
        replyBytes += Math.max(ReplySizes.ofField(space.peekAt(key), field), longestByField[cellOf(key, field)]);
    }

    private void showHash(byte[] key, boolean fields, boolean values) {
        long most = RedisScript.MAX_REPLIES_BYTES - replyBytes;
        replyBytes += ReplySizes.ofHash(space.peekAt(key), fields, values, most) + addedByHash[cellOf(key, NO_FIELD)];
    }

    private void writeString(byte[] key, int length) {
        LiveObject object = space.peekAt(key);
        growth += object instanceof LiveValue || object instanceof LiveCounter ? 0 : newObjectBytes(key);
        write(key, NO_FIELD, length);
    }

    private @Nullable LiveObject writeHash(byte[] key) {
        LiveObject object = space.peekAt(key);
        growth += object instanceof LiveMap ? 0 : newObjectBytes(key);
        return object;
    }

    private void writeField(@Nullable LiveObject hash, byte[] key, byte[] field, int length) {
        boolean exists = hash instanceof LiveMap map && map.stored(new Key(field, 0, field.length)) != null;
        growth += exists ? 0 : (long) FIELD_BYTES + field.length;
        addedByHash[cellOf(key, NO_FIELD)] += 2 * FRAMING_BYTES + field.length + length;
        write(key, field, length);
    }

    private void write(byte[] key, byte[] field, int length) {
        growth += space.rules().footprint(length + (long) Long.BYTES);
        int cell = cellOf(key, field);
        longestByField[cell] = Math.max(longestByField[cell], length + FRAMING_BYTES);
    }

    private int cellOf(byte[] key, byte[] field) {
        return Math.floorMod(Hashes.chain(Arrays.hashCode(key), Arrays.hashCode(field)), longestByField.length);
    }

    private static long newObjectBytes(byte[] key) {
        return (long) StoredObject.NEW_OBJECT_BYTES + key.length;
    }
}
