package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The epochs that a data folder has been through. It answers for all that are numbered below its first: either they were
 * its own and have been trimmed, or it has given up its claim to hold their data.
 *
 * @param past where each earlier epoch ended, the oldest first
 */
record DiskHistory(List<Watermark> past, Epoch current) {
    static DiskHistory startingAt(Epoch epoch) {
        return new DiskHistory(List.of(), epoch);
    }

    DiskHistory followedBy(Epoch next, long writesOfCurrent) {
        return new DiskHistory(
                Stream.concat(past.stream(), Stream.of(new Watermark(current, writesOfCurrent)))
                        .toList(),
                next);
    }

    DiskHistory trimmedTo(int pastEpochs) {
        return new DiskHistory(List.copyOf(past.subList(Math.max(0, past.size() - pastEpochs), past.size())), current);
    }

    /** Whether the folder shows that it went through this point. */
    boolean includes(Watermark watermark) {
        return current.equals(watermark.epoch()) || past.stream().anyMatch(end -> end.reaches(watermark));
    }

    /** If not, the folder is an old copy, or another copy has run since it was made. */
    boolean covers(Watermark watermark) {
        Epoch first = past.isEmpty() ? current : past.getFirst().epoch();
        return watermark.epoch().number() < first.number() || includes(watermark);
    }

    ByteWriter write(ByteWriter out) {
        return current.write(Watermark.writeAll(out, past));
    }

    static DiskHistory read(ByteReader in) {
        return new DiskHistory(in.list(Watermark::read), Epoch.read(in));
    }
}
