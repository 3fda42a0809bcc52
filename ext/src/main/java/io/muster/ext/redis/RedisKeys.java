package io.muster.ext.redis;

import java.util.Arrays;
import java.util.Objects;

/** The commands that work on an object of any type. */
final class RedisKeys {
    static final String COUNTER = "counter";
    static final String VALUE = "value";
    static final String MAP = "map";

    static final String NONE = "none";
    static final String STRING = "string";
    static final String HASH = "hash";

    private RedisKeys() {}

    static void type(Keyspace space, byte[][] words, Resp reply) {
        reply.status(kindOf(space, words[1]));
    }

    static void exists(Keyspace space, byte[][] words, Resp reply) {
        reply.integer(Arrays.stream(words, 1, words.length)
                .filter(key -> exists(space, key))
                .count());
    }

    static void del(Keyspace space, byte[][] words, Resp reply) {
        int deleted = 0;
        for (int i = 1; i < words.length; i++) {
            deleted += exists(space, words[i]) ? 1 : 0;
            delete(space, words[i]);
        }
        reply.integer(deleted);
    }

    /** No key expires. */
    static void ttl(Keyspace space, byte[][] words, Resp reply) {
        reply.integer(exists(space, words[1]) ? -1 : -2);
    }

    /** The type as Redis would name it. To Redis, an empty map and a value that is not set do not exist. */
    static String kindOf(Keyspace space, byte[] key) {
        String type = space.typeOf(key);
        if (type == null) {
            return NONE;
        }
        return switch (type) {
            case COUNTER -> STRING;
            case VALUE -> space.call(VALUE, key, "get") == null ? NONE : STRING;
            case MAP -> Objects.equals(space.call(MAP, key, "size"), 0L) ? NONE : HASH;
            default -> type;
        };
    }

    static boolean exists(Keyspace space, byte[] key) {
        return !kindOf(space, key).equals(NONE);
    }

    static void delete(Keyspace space, byte[] key) {
        String type = space.typeOf(key);
        if (type != null) {
            space.call(type, key, "delete");
        }
    }
}
