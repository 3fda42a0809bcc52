package io.muster.ext.deployed;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Every group has every type, and each type its jar. This keeps one copy of a jar for them all. Thread-safe. */
final class SharedJars {
    private static final Map<Long, WeakReference<byte[]>> BY_HASH = new HashMap<>();

    private SharedJars() {}

    /** An equal array that is in use, or else this one. */
    static synchronized byte[] intern(byte[] jar, long hash) {
        WeakReference<byte[]> reference = BY_HASH.get(hash);
        byte[] known = reference == null ? null : reference.get();
        if (known != null && Arrays.equals(known, jar)) {
            return known;
        }
        BY_HASH.values().removeIf(unused -> unused.refersTo(null));
        BY_HASH.put(hash, new WeakReference<>(jar));
        return jar;
    }
}
