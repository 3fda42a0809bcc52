package io.muster.ext.redis;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.core.ObjectType.Effect;
import io.muster.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The Redis commands that reach objects. A command is an array of words, of which the first is its name. */
@SuppressWarnings("ImmutableEnumChecker") // The bodies are static methods.
public enum RedisCommand {
    GET(2, Shape.ONE_KEY, READS, RedisStrings::get),
    MGET(-2, Shape.KEYS, READS, RedisStrings::mget),
    STRLEN(2, Shape.ONE_KEY, READS, RedisStrings::strlen),
    SET(-3, Shape.ONE_KEY, GROWS, RedisStrings::set),
    SETNX(3, Shape.ONE_KEY, GROWS, RedisStrings::setnx),
    MSET(-3, Shape.KEY_PAIRS, GROWS, RedisStrings::mset),
    MSETNX(-3, Shape.KEY_PAIRS, GROWS, RedisStrings::setnx),
    GETSET(3, Shape.ONE_KEY, GROWS, RedisStrings::getset),
    GETDEL(2, Shape.ONE_KEY, SHRINKS, RedisStrings::getdel),
    INCR(2, Shape.ONE_KEY, UPDATES, RedisStrings::incr),
    INCRBY(3, Shape.ONE_KEY, UPDATES, RedisStrings::incr),
    DECR(2, Shape.ONE_KEY, UPDATES, RedisStrings::decr),
    DECRBY(3, Shape.ONE_KEY, UPDATES, RedisStrings::decr),
    INCRBYFLOAT(3, Shape.ONE_KEY, GROWS, RedisStrings::incrbyfloat),
    DEL(-2, Shape.KEYS, SHRINKS, RedisKeys::del),
    UNLINK(-2, Shape.KEYS, SHRINKS, RedisKeys::del),
    EXISTS(-2, Shape.KEYS, READS, RedisKeys::exists),
    TYPE(2, Shape.ONE_KEY, READS, RedisKeys::type),
    TTL(2, Shape.ONE_KEY, READS, RedisKeys::ttl),
    PTTL(2, Shape.ONE_KEY, READS, RedisKeys::ttl),
    HGET(3, Shape.ONE_KEY, READS, RedisHashes::hget),
    HMGET(-3, Shape.ONE_KEY, READS, RedisHashes::hmget),
    HEXISTS(3, Shape.ONE_KEY, READS, RedisHashes::hexists),
    HSTRLEN(3, Shape.ONE_KEY, READS, RedisHashes::hstrlen),
    HLEN(2, Shape.ONE_KEY, READS, RedisHashes::hlen),
    HGETALL(2, Shape.ONE_KEY, READS, RedisHashes::hgetall),
    HKEYS(2, Shape.ONE_KEY, READS, RedisHashes::hkeys),
    HVALS(2, Shape.ONE_KEY, READS, RedisHashes::hvals),
    HSET(-4, Shape.FIELD_PAIRS, GROWS, RedisHashes::hset),
    HMSET(-4, Shape.FIELD_PAIRS, GROWS, RedisHashes::hmset),
    HSETNX(4, Shape.ONE_KEY, GROWS, RedisHashes::hsetnx),
    HDEL(-3, Shape.ONE_KEY, SHRINKS, RedisHashes::hdel),
    HINCRBY(4, Shape.ONE_KEY, GROWS, RedisHashes::hincrby),
    HINCRBYFLOAT(4, Shape.ONE_KEY, GROWS, RedisHashes::hincrbyfloat);

    public static final int MAX_WORD_BYTES = 16 << 20;

    private static final Map<String, RedisCommand> BY_KEYWORD =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(RedisCommand::keyword, command -> command));

    /** What follows the name. */
    private enum Shape {
        ONE_KEY,
        FIELD_PAIRS,
        KEYS,
        KEY_PAIRS
    }

    interface Body {
        void run(Keyspace space, byte[][] words, Resp reply);
    }

    /** As Redis counts it: the number of words, or minus the least number. */
    private final int arity;

    private final Shape shape;
    final Effect effect;
    final Body body;

    RedisCommand(int arity, Shape shape, Effect effect, Body body) {
        this.arity = arity;
        this.shape = shape;
        this.effect = effect;
        this.body = body;
    }

    public static @Nullable RedisCommand named(String keyword) {
        return BY_KEYWORD.get(keyword);
    }

    public String keyword() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean onlyReads() {
        return effect == READS;
    }

    boolean listsHash() {
        return this == HGETALL || this == HKEYS || this == HVALS;
    }

    boolean mayShowValues(byte[][] words) {
        return onlyReads() || this == GETSET || this == GETDEL || (this == SET && words.length > 3);
    }

    /** Whether it may replace or delete its key's value, and answers with that. */
    boolean returnsOldValue(byte[][] words) {
        return this == GETSET
                || this == GETDEL
                || (this == SET
                        && Arrays.stream(words).skip(3).map(Scalars::keyword).anyMatch("get"::equals));
    }

    boolean fits(byte[][] words) {
        boolean unpaired = shape == (words.length % 2 == 0 ? Shape.KEY_PAIRS : Shape.FIELD_PAIRS);
        return !unpaired && (arity > 0 ? words.length == arity : words.length >= -arity);
    }

    /** The keys among the words. Throws {@link RedisError} if the words cannot make this command. */
    public List<byte[]> keysOf(byte[][] words) {
        if (!fits(words)) {
            throw RedisError.arity(keyword());
        }
        List<byte[]> keys = new ArrayList<>(1);
        for (int i = 1; i < (hasOneKey() ? 2 : words.length); i += keyStep()) {
            if (words[i].length == 0 || words[i].length > Limits.MAX_NAME_BYTES) {
                throw new RedisError("ERR a key must have 1 to " + Limits.MAX_NAME_BYTES + " bytes");
            }
            keys.add(words[i]);
        }
        return keys;
    }

    /** Its entry in the reply to COMMAND. */
    public void describe(Resp reply) {
        reply.array(10).bulk(keyword());
        reply.integer(arity);
        reply.array(1).status(onlyReads() ? "readonly" : "write");
        reply.integer(1);
        reply.integer(hasOneKey() ? 1 : -1);
        reply.integer(keyStep());
        reply.array(1).status(onlyReads() ? "@read" : "@write");
        reply.array(0); // Tips.
        reply.array(0); // Key specifications, which add nothing to the three numbers above.
        reply.array(0); // Subcommands.
    }

    private boolean hasOneKey() {
        return shape == Shape.ONE_KEY || shape == Shape.FIELD_PAIRS;
    }

    private int keyStep() {
        return shape == Shape.KEY_PAIRS ? 2 : 1;
    }
}
