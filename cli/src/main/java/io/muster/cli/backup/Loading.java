package io.muster.cli.backup;

import io.muster.cli.common.CommandFailure;
import io.muster.protocol.ByteWriter;
import io.muster.server.monitor.Ranges;
import io.muster.state.snapshot.Unpacker;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/** Sends pieces to the groups that own their slots, in numbered batches. Each group has one batch under way. */
final class Loading implements Unpacker.Sink {
    /** A group applies a batch at one go, so it is kept to a few milliseconds' work. */
    private static final int BATCH_BYTES = 128 << 10;

    private static final int BATCH_UNPACKED_BYTES = 4 << 20;
    private static final int CALL_BYTES = 4 << 20;

    private final Sender ranges;
    private final long attempt;
    private final NavigableMap<Integer, Lane> lanes = new TreeMap<>();

    /** As {@link Ranges#changeAsync}. */
    interface Sender {
        CompletableFuture<List<Ranges.Answer>> changeAsync(int start, int end, String method, Object... arguments);
    }

    Loading(Sender ranges, List<Ranges.Answer> groups, long attempt) {
        this.ranges = ranges;
        this.attempt = attempt;
        groups.forEach(group -> lanes.put(group.start(), new Lane(group.start(), group.end())));
    }

    /** Above every earlier attempt, and unlike one that another command is making now. */
    static long nextAttempt(List<Ranges.Answer> groups) {
        return groups.stream().mapToLong(group -> group.number("attempt")).max().orElse(0)
                + ThreadLocalRandom.current().nextLong(1, 1L << 40);
    }

    /** Returns once every piece that the sieve passes on is committed. */
    void load(BackupPlace place, BackupFile.Summary backup, UnaryOperator<Unpacker.Sink> sieve) throws IOException {
        try (SpillFile spill = new SpillFile()) {
            Unpacker.Sink sink = sieve.apply(this);
            Map<Integer, Unpacker> unpackers = new TreeMap<>();
            Unpacker.Numbers numbers = new Unpacker.Numbers();
            BackupFile.Summary read = BackupFile.read(
                    place.file,
                    place.toString(),
                    group -> unpackers.computeIfAbsent(group, _ -> new Unpacker(sink, spill, numbers))::add);
            if (!read.equals(backup)) {
                throw CommandFailure.refused(place + " changed while it was read: restore into a new cluster");
            }
            Unpacker.finish(unpackers.values());
            flush();
        }
    }

    @Override
    public void accept(int start, int end, ByteWriter piece) {
        for (int slot = start; slot < end; ) {
            Lane lane = laneOf(slot);
            if (lane.batch.raw(piece.array(), 0, piece.size()).size() >= BATCH_BYTES) {
                lane.send();
            }
            slot = lane.end;
        }
    }

    @Override
    public void expect(int slot, long unpackedBytes) {
        if (laneOf(slot).unpackedBytes + unpackedBytes > BATCH_UNPACKED_BYTES) {
            laneOf(slot).send();
        }
        laneOf(slot).unpackedBytes += unpackedBytes;
    }

    private Lane laneOf(int slot) {
        return lanes.floorEntry(slot).getValue();
    }

    /** Returns once every piece is committed. */
    void flush() {
        List.copyOf(lanes.values()).forEach(Lane::send);
        lanes.values().forEach(lane -> lane.underWay.join());
    }

    /** The slots that one group had when it last answered. If it has split since, a batch goes whole to every part. */
    private final class Lane {
        final int start;
        final int end;
        final ByteWriter batch = new ByteWriter();
        CompletableFuture<List<Ranges.Answer>> underWay = CompletableFuture.completedFuture(List.of());
        long sent;
        long unpackedBytes;

        Lane(int start, int end) {
            this.start = start;
            this.end = end;
        }

        void send() {
            List<Ranges.Answer> parts = List.of();
            for (int from = 0; from < batch.size(); from += CALL_BYTES) {
                int to = Math.min(batch.size(), from + CALL_BYTES);
                byte[] bytes = Arrays.copyOfRange(batch.array(), from, to);
                parts = underWay.join();
                boolean complete = to == batch.size();
                long room = complete ? unpackedBytes : 0;
                underWay = ranges.changeAsync(start, end, "restore-load", attempt, ++sent, bytes, complete, room);
            }
            if (batch.size() > CALL_BYTES) {
                underWay.join(); // A node holds several copies of such a batch, and has room for those of one.
            }
            unpackedBytes = 0;
            batch.clear();
            if (parts.size() > 1) {
                parts.forEach(this::branchOff);
            }
        }

        /** A part has had all the batches of the group that it split from, so its numbers go on from theirs. */
        private void branchOff(Ranges.Answer part) {
            Lane branch = new Lane(part.start(), part.end());
            branch.sent = sent;
            branch.underWay = underWay.thenApply(answers -> answers.stream()
                    .filter(answer -> answer.start() >= branch.start && answer.start() < branch.end)
                    .toList());
            lanes.put(branch.start, branch);
        }
    }
}
