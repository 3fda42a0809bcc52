package io.muster.ext.redis;

/** A command's error reply, which starts with its code. The command has changed nothing. */
public final class RedisError extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public RedisError(String reply) {
        super(reply, null, false, false);
    }

    public String reply() {
        return String.valueOf(getMessage());
    }

    public static RedisError syntax() {
        return new RedisError("ERR syntax error");
    }

    public static RedisError arity(String command) {
        return new RedisError("ERR wrong number of arguments for '" + command + "' command");
    }

    public static RedisError crossSlot() {
        return new RedisError("CROSSSLOT Keys in request don't hash to the same slot. Only keys with one {tag} can be"
                + " used atomically; for a plain pipeline, leave out MULTI (redis-py: transaction=False)");
    }

    static RedisError wrongType() {
        return new RedisError("WRONGTYPE Operation against a key holding the wrong kind of value");
    }

    static RedisError longReply() {
        return new RedisError("ERR the reply is over the limit of 16 MiB");
    }

    static RedisError full() {
        return new RedisError("OOM a node is short of memory or disk, so nothing may be added");
    }
}
