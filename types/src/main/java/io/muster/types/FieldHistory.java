package io.muster.types;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each field or component, the version before which whatever was stored under its name counts as dropped. An object
 * keeps a dropped field until its next change, so this tells it from a later field of that name. It also notes the shapes
 * that each has had. No note is ever removed, since an object may be from any version. A deploy appends the history to its
 * jar, and it goes wherever the jar does.
 */
final class FieldHistory {
    // Each of these follows a path.
    static final String RESHAPED = " reshaped";
    static final String DROPPED = " dropped";
    private static final String UNTIL = " until ";

    private static final long MARK = 0x7364_6C65_6966_2E6DL;
    private static final int TAIL_BYTES = Integer.BYTES + Long.BYTES;

    private final Map<String, Map<String, Long>> byType = new TreeMap<>();

    static FieldHistory in(byte[] jar) {
        FieldHistory history = new FieldHistory();
        int start = startIn(jar);
        if (start < jar.length
                && Values.read(new ByteReader(jar, start, jar.length - start)) instanceof Map<?, ?> types) {
            types.forEach((type, fields) -> ((Map<?, ?>) fields)
                    .forEach((field, version) -> history.add((String) type, (String) field, (Long) version)));
        }
        return history;
    }

    /** The length of the jar as its user built it. */
    static int startIn(byte[] jar) {
        if (jar.length < TAIL_BYTES) {
            return jar.length;
        }
        ByteReader tail = new ByteReader(jar, jar.length - TAIL_BYTES, TAIL_BYTES);
        int start = tail.i32();
        return tail.i64() == MARK && start >= 0 && start < jar.length ? start : jar.length;
    }

    void add(String type, String field, long version) {
        byType.computeIfAbsent(type, _ -> new TreeMap<>()).put(field, version);
    }

    /** A shape of a {@link FieldLayout}, and the version that ended it. */
    record FormerShape(String shape, long until) {}

    void addFormerShape(String type, String path, String shape, long until) {
        add(type, path + UNTIL + until + " " + shape, until);
    }

    /** The shapes that a path has had and lost, in order, from this version on. */
    static List<FormerShape> formerShapes(Map<String, Long> history, String path, long version) {
        String start = path + UNTIL;
        return history.entrySet().stream()
                .filter(note -> note.getValue() > version && note.getKey().startsWith(start))
                .sorted(Map.Entry.comparingByValue())
                .map(note ->
                        new FormerShape(note.getKey().substring(note.getKey().lastIndexOf(' ') + 1), note.getValue()))
                .toList();
    }

    /** Empty for a field. */
    static String parentOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('.')));
    }

    Map<String, Long> of(String type) {
        return byType.getOrDefault(type, Collections.emptyMap());
    }

    /** In place of any that the jar has. */
    byte[] appendTo(byte[] jar) {
        byte[] bare = Arrays.copyOf(jar, startIn(jar));
        if (byType.isEmpty()) {
            return bare;
        }
        ByteWriter out = new ByteWriter().raw(bare);
        Values.write(out, byType);
        return out.i32(bare.length).i64(MARK).toArray();
    }
}
