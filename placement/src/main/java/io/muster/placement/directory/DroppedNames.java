package io.muster.placement.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;

/** The names of the namespaces that were dropped most recently, as hashes. Workers of those runs may still be about. */
final class DroppedNames {
    /** This many fit in one part of a saved object. */
    static final int MAX_NAMES = 30_000;

    private static final int BYTES_PER_NAME = 80;

    private final SequencedSet<Long> oldestFirst = new LinkedHashSet<>();

    void add(String name) {
        oldestFirst.addLast(hash(name));
        if (oldestFirst.size() > MAX_NAMES) {
            oldestFirst.removeFirst();
        }
    }

    boolean contains(String name) {
        return oldestFirst.contains(hash(name));
    }

    boolean isEmpty() {
        return oldestFirst.isEmpty();
    }

    long bytes() {
        return (long) BYTES_PER_NAME * oldestFirst.size();
    }

    void write(ByteWriter out) {
        out.list(oldestFirst, out::i64);
    }

    void restore(ByteReader in) {
        oldestFirst.addAll(in.list(ByteReader::i64));
    }

    private static long hash(String name) {
        return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits();
    }
}
