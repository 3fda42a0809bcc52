package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.storage.Store.LoggedEntry;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.FilePosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A file that holds a group's oldest entries in the log's stead. Only those between the two indexes still count. */
public record Shelf(int group, FilePosition end, long firstIndex, long lastIndex) {
    static Shelf decode(ByteReader in) {
        return new Shelf(in.i32(), FilePosition.decode(in), in.i64(), in.i64());
    }

    void encode(ByteWriter out) {
        end.encode(out.i32(group));
        out.i64(firstIndex).i64(lastIndex);
    }

    String name() {
        return FileNames.shelf(group, end.salt());
    }

    /** What is left once the entries outside this range have been replaced, or null if nothing is. */
    @Nullable
    Shelf within(long first, long last) {
        Shelf rest = new Shelf(group, end, Math.max(firstIndex, first), Math.min(lastIndex, last));
        return rest.firstIndex <= rest.lastIndex ? rest : null;
    }

    boolean isWholeOn(Disk disk) {
        return SnapshotFile.readWhole(disk, name(), end, _ -> {});
    }

    void read(Disk disk, Consumer<LoggedEntry> entries) {
        boolean whole = SnapshotFile.readWhole(disk, name(), end, frame -> {
            for (ByteReader in = new ByteReader(frame); in.hasMore(); ) {
                if (Change.decode(in) instanceof Change.Append(int _, long index, long term, Payload entry)
                        && index >= firstIndex
                        && index <= lastIndex) {
                    entries.accept(new LoggedEntry(group, index, term, entry));
                }
            }
        });
        if (!whole) {
            throw new UncheckedIOException(new IOException(name() + " has changed since it was first read"));
        }
    }
}
