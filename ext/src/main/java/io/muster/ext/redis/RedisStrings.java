package io.muster.ext.redis;

import static io.muster.ext.redis.RedisKeys.COUNTER;
import static io.muster.ext.redis.RedisKeys.MAP;
import static io.muster.ext.redis.RedisKeys.VALUE;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Redis's strings, which are counters while they hold integers, and otherwise values. A value stays a value. */
final class RedisStrings {
    private RedisStrings() {}

    static void get(Keyspace space, byte[][] words, Resp reply) {
        reply.stored(find(space, words[1]));
    }

    static void mget(Keyspace space, byte[][] words, Resp reply) {
        reply.array(words.length - 1);
        for (int i = 1; i < words.length && !RedisScript.isOverLimit(reply); i++) {
            reply.stored(RedisKeys.kindOf(space, words[i]).equals(RedisKeys.STRING) ? find(space, words[i]) : null);
        }
    }

    static void strlen(Keyspace space, byte[][] words, Resp reply) {
        reply.integer(Scalars.lengthOf(find(space, words[1])));
    }

    static void set(Keyspace space, byte[][] words, Resp reply) {
        boolean ifAbsent = false;
        boolean ifPresent = false;
        boolean returnsOld = false;
        for (int i = 3; i < words.length; i++) {
            switch (Scalars.keyword(words[i])) {
                case "nx" -> ifAbsent = true;
                case "xx" -> ifPresent = true;
                case "get" -> returnsOld = true;
                case "keepttl" -> {}
                case "ex", "px", "exat", "pxat" -> throw new RedisError("ERR keys cannot expire in Muster");
                default -> throw RedisError.syntax();
            }
        }
        if (ifAbsent && ifPresent) {
            throw RedisError.syntax();
        }
        byte[] old = returnsOld ? read(space, words[1]) : null;
        boolean wanted = (!ifAbsent && !ifPresent) || RedisKeys.exists(space, words[1]) == ifPresent;
        if (wanted) {
            write(space, words[1], Scalars.toValue(words[2]));
        }
        if (wanted && !returnsOld) {
            reply.ok();
        } else {
            reply.bulk(old);
        }
    }

    static void setnx(Keyspace space, byte[][] words, Resp reply) {
        reply.flag(setAll(space, words, true));
    }

    static void mset(Keyspace space, byte[][] words, Resp reply) {
        setAll(space, words, false);
        reply.ok();
    }

    static void getset(Keyspace space, byte[][] words, Resp reply) {
        get(space, words, reply);
        write(space, words[1], Scalars.toValue(words[2]));
    }

    static void getdel(Keyspace space, byte[][] words, Resp reply) {
        get(space, words, reply);
        RedisKeys.delete(space, words[1]);
    }

    static void incr(Keyspace space, byte[][] words, Resp reply) {
        reply.integer(add(space, words[1], words.length == 2 ? 1 : Scalars.integer(words[2])));
    }

    static void decr(Keyspace space, byte[][] words, Resp reply) {
        long amount = words.length == 2 ? 1 : Scalars.integer(words[2]);
        if (amount == Long.MIN_VALUE) {
            throw new RedisError("ERR decrement would overflow");
        }
        reply.integer(add(space, words[1], -amount));
    }

    static void incrbyfloat(Keyspace space, byte[][] words, Resp reply) {
        Object sum =
                Scalars.sum(find(space, words[1]), () -> Scalars.decimal(words[2]), Scalars.NOT_A_FLOAT, space.rules());
        write(space, words[1], sum);
        reply.bulk(Scalars.toBytes(sum));
    }

    private static long add(Keyspace space, byte[] key, long amount) {
        String type = space.typeOf(key);
        if (type == null || type.equals(COUNTER)) {
            return (Long) Objects.requireNonNull(space.call(COUNTER, key, "add", amount));
        }
        long sum = Scalars.sum(Scalars.integerIn(find(space, key), Scalars.NOT_AN_INTEGER, space.rules()), amount);
        write(space, key, sum);
        return sum;
    }

    private static boolean setAll(Keyspace space, byte[][] words, boolean ifAbsent) {
        for (int i = 1; i < words.length; i += 2) {
            if (ifAbsent && RedisKeys.exists(space, words[i])) {
                return false;
            }
            checkReplaceable(space.typeOf(words[i]));
        }
        for (int i = 1; i < words.length; i += 2) {
            write(space, words[i], Scalars.toValue(words[i + 1]));
        }
        return true;
    }

    private static byte @Nullable [] read(Keyspace space, byte[] key) {
        return Scalars.toBytes(find(space, key));
    }

    private static @Nullable Object find(Keyspace space, byte[] key) {
        String type = space.typeOf(key);
        if (type != null && (type.equals(COUNTER) || type.equals(VALUE))) {
            return space.call(type, key, "get");
        }
        if (type != null && RedisKeys.exists(space, key)) {
            throw RedisError.wrongType();
        }
        return null;
    }

    private static void write(Keyspace space, byte[] key, Object value) {
        String type = space.typeOf(key);
        checkReplaceable(type);
        String wanted = value instanceof Long && !VALUE.equals(type) ? COUNTER : VALUE;
        if (type != null && !type.equals(wanted)) {
            if (space.isFull()) {
                throw RedisError.full();
            }
            RedisKeys.delete(space, key);
        }
        space.call(wanted, key, "set", value);
    }

    /** As in Redis, a string replaces a hash. It does not replace what Redis lacks, such as a barrier. */
    private static void checkReplaceable(@Nullable String type) {
        if (type != null && !type.equals(COUNTER) && !type.equals(VALUE) && !type.equals(MAP)) {
            throw RedisError.wrongType();
        }
    }
}
