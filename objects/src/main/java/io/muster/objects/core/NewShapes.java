package io.muster.objects.core;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The shapes that some merges, which have yet to be made, would give to the keys that a map lacks, as version 5 noted them. */
public final class NewShapes {
    /** A count of words may bring 100,000 keys at once, and noting them all would take as long as merging them. */
    private static final int MOST_KEYS = 4096;

    private final Map<String, Layout> byKey = new TreeMap<>();

    public boolean isFull() {
        return byKey.size() >= MOST_KEYS;
    }

    /** Returns why the merge cannot follow the others, or null. */
    public @Nullable String add(String key, Layout layout) {
        return clash(key, layout, byKey.putIfAbsent(key, layout));
    }

    /** Returns why these merges cannot follow those, or null. */
    public @Nullable String clashWith(NewShapes earlier) {
        for (var key : byKey.entrySet()) {
            String clash = clash(key.getKey(), key.getValue(), earlier.byKey.get(key.getKey()));
            if (clash != null) {
                return clash;
            }
        }
        return null;
    }

    private static @Nullable String clash(String key, Layout given, @Nullable Layout earlier) {
        return earlier == null || earlier.equals(given)
                ? null
                : "cannot merge " + given + " into key '" + key + "', to which another merge gives " + earlier;
    }

    public void save(ByteWriter out) {
        out.varint(byKey.size());
        byKey.forEach((key, layout) -> layout.writeTo(out.text(key)));
    }

    public static NewShapes restore(ByteReader in) {
        NewShapes shapes = new NewShapes();
        for (int left = in.count(); left > 0; left--) {
            shapes.byKey.put(in.text(), Layout.read(in, in.u8()));
        }
        return shapes;
    }

    public boolean isEmpty() {
        return byKey.isEmpty();
    }
}
