package io.muster.ext.redis;

import static io.muster.ext.redis.RedisKeys.MAP;

import io.muster.objects.map.LiveMap;
import io.muster.objects.values.Refusal;
import io.muster.protocol.Limits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Redis's hashes, which are maps. */
final class RedisHashes {
    private RedisHashes() {}

    static void hget(Keyspace space, byte[][] words, Resp reply) {
        reply.stored(find(space, words[1], words[2]));
    }

    static void hmget(Keyspace space, byte[][] words, Resp reply) {
        reply.array(words.length - 2);
        for (int i = 2; i < words.length && !RedisScript.isOverLimit(reply); i++) {
            reply.stored(find(space, words[1], words[i]));
        }
    }

    static void hexists(Keyspace space, byte[][] words, Resp reply) {
        reply.flag(find(space, words[1], words[2]) != null);
    }

    static void hstrlen(Keyspace space, byte[][] words, Resp reply) {
        reply.integer(Scalars.lengthOf(find(space, words[1], words[2])));
    }

    static void hlen(Keyspace space, byte[][] words, Resp reply) {
        reply.integer(size(space, words[1]));
    }

    static void hgetall(Keyspace space, byte[][] words, Resp reply) {
        list(space, words[1], reply::map, (field, value) -> {
            append(field, reply);
            append(value, reply);
        });
    }

    static void hkeys(Keyspace space, byte[][] words, Resp reply) {
        if (!space.rules().listsFieldsAlone()) {
            list(space, words[1], reply::array, (field, value) -> append(field, reply));
        } else if (look(space, words[1], "keys") instanceof Encoded fields) {
            reply.array(fields.size());
            fields.forEachText(field -> append(field, reply));
        } else {
            reply.array(0);
        }
    }

    static void hvals(Keyspace space, byte[][] words, Resp reply) {
        list(space, words[1], reply::array, (field, value) -> append(value, reply));
    }

    static void hset(Keyspace space, byte[][] words, Resp reply) {
        reply.integer(putAll(space, words));
    }

    static void hmset(Keyspace space, byte[][] words, Resp reply) {
        putAll(space, words);
        reply.ok();
    }

    static void hsetnx(Keyspace space, byte[][] words, Resp reply) {
        reply.flag(space.call(MAP, words[1], "put-if-absent", field(words[2]), Scalars.toValue(words[3])) == null);
    }

    static void hdel(Keyspace space, byte[][] words, Resp reply) {
        List<String> fields =
                Arrays.stream(words, 2, words.length).map(RedisHashes::field).toList();
        long before = size(space, words[1]);
        if (before > 0) {
            fields.forEach(field -> space.call(MAP, words[1], "remove", field));
            deleteIfEmpty(space, words[1]);
        }
        reply.integer(before - size(space, words[1]));
    }

    static void hincrby(Keyspace space, byte[][] words, Resp reply) {
        long amount = Scalars.integer(words[3]);
        long held =
                Scalars.integerIn(find(space, words[1], words[2]), "ERR hash value is not an integer", space.rules());
        long sum = Scalars.sum(held, amount);
        space.call(MAP, words[1], "set", field(words[2]), sum);
        reply.integer(sum);
    }

    static void hincrbyfloat(Keyspace space, byte[][] words, Resp reply) {
        BigDecimal amount = Scalars.decimal(words[3]);
        Object sum = Scalars.sum(
                find(space, words[1], words[2]), () -> amount, "ERR hash value is not a float", space.rules());
        space.call(MAP, words[1], "set", field(words[2]), sum);
        reply.bulk(Scalars.toBytes(sum));
    }

    /** Returns how many fields are new. */
    private static long putAll(Keyspace space, byte[][] words) {
        List<String> fields = new ArrayList<>();
        for (int i = 2; i < words.length; i += 2) {
            fields.add(field(words[i]));
        }
        if (mayStopHalfway(space, words)) {
            return putAllOrNone(space, words, fields);
        }
        long added = 0;
        for (int i = 0; i < fields.size(); i++) {
            Object isNew = space.call(MAP, words[1], "set", fields.get(i), Scalars.toValue(words[2 * i + 3]));
            added += Boolean.TRUE.equals(isNew) ? 1 : 0;
        }
        return added;
    }

    /** Whether a limit of the map's own could refuse a field. */
    private static boolean mayStopHalfway(Keyspace space, byte[][] words) {
        long bytes =
                Arrays.stream(words).mapToLong(word -> word.length + Long.BYTES).sum();
        return !space.rules().takesLargeValues()
                || (space.peekAt(words[1]) instanceof LiveMap map && !map.canGrowBy(words.length / 2, bytes));
    }

    /** Keeps a copy of each old value, to take back what was done. */
    private static long putAllOrNone(Keyspace space, byte[][] words, List<String> fields) {
        List<@Nullable Object> replaced = new ArrayList<>();
        try {
            for (int i = 0; i < fields.size(); i++) {
                replaced.add(space.call(MAP, words[1], "put", fields.get(i), Scalars.toValue(words[2 * i + 3])));
            }
        } catch (Refusal refusal) {
            for (int i = replaced.size() - 1; i >= 0; i--) {
                if (replaced.get(i) == null) {
                    space.call(MAP, words[1], "remove", fields.get(i));
                } else {
                    space.call(MAP, words[1], "set", fields.get(i), replaced.get(i));
                }
            }
            throw refusal;
        }
        return replaced.stream().filter(Objects::isNull).count();
    }

    private static void deleteIfEmpty(Keyspace space, byte[] key) {
        if (size(space, key) == 0) {
            RedisKeys.delete(space, key);
        }
    }

    private static long size(Keyspace space, byte[] key) {
        return look(space, key, "size") instanceof Long size ? size : 0;
    }

    private static void list(
            Keyspace space, byte[] key, IntConsumer onSize, BiConsumer<byte[], @Nullable Object> onEntry) {
        if (look(space, key, "all") instanceof Encoded all) {
            onSize.accept(all.size());
            all.forEach(onEntry);
        } else {
            onSize.accept(0);
        }
    }

    /** A reply that is over the limit will be refused, and a double of 9 bytes can print as 300. */
    private static void append(@Nullable Object item, Resp reply) {
        if (RedisScript.isOverLimit(reply)) {
            Scalars.lengthOf(item); // A value of the wrong type still gives its own error.
        } else {
            reply.stored(item);
        }
    }

    private static @Nullable Object find(Keyspace space, byte[] key, byte[] field) {
        return look(space, key, "get", field(field));
    }

    private static @Nullable Object look(Keyspace space, byte[] key, String method, Object... arguments) {
        return MAP.equals(space.typeOf(key)) || RedisKeys.exists(space, key)
                ? space.call(MAP, key, method, arguments)
                : null;
    }

    private static String field(byte[] bytes) {
        String field = bytes.length > Limits.MAX_NAME_BYTES ? null : Scalars.text(bytes);
        if (field == null) {
            throw new RedisError("ERR a field must be UTF-8 text of at most " + Limits.MAX_NAME_BYTES + " bytes");
        }
        return field;
    }
}
