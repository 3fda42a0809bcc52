package io.muster.state;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;

/** An unnamed client of one queue or semaphore, with one lease's key. */
public final class LeaseHolder {
    public final byte[] key;

    private final long id;
    private final String type;
    private final String name;
    private long namespace = CallHeader.DEFAULT_NAMESPACE;
    private long calls;

    private LeaseHolder(long id, String type, String name) {
        this.id = id;
        this.type = type;
        this.name = name;
        key = key(id);
    }

    public static LeaseHolder ofQueue(String name, long id) {
        return new LeaseHolder(id, "queue", name);
    }

    public static LeaseHolder ofSemaphore(String name, long id) {
        return new LeaseHolder(id, "semaphore", name);
    }

    public static byte[] key(long number) {
        return new ByteWriter().i64(0).i64(number).toArray();
    }

    public LeaseHolder in(long itsNamespace) {
        namespace = itsNamespace;
        return this;
    }

    public CallView receive() {
        return call("receive", key);
    }

    public CallView acquire(long permits) {
        return call("acquire", key, permits);
    }

    public CallView renew(long termMillis) {
        return call("renew", key, termMillis);
    }

    public CallView onLease(String method) {
        return call(method, key);
    }

    public CallView call(String method, Object... arguments) {
        return Caller.generated(id, ++calls).in(namespace).call(type, name, method, arguments);
    }
}
