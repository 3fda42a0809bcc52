package io.muster.storage.log;

import io.muster.protocol.Payload;
import io.muster.storage.disk.DiskFullException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;

/**
 * Group commit: all the flushes that arrive during one sync become one frame, with one write and one sync. The calling
 * thread submits jobs, and the log writer's thread does the rest.
 */
final class LogWriter {
    private static final int FULL_FRAME_BYTES = 8 << 20;
    private static final int FRAMES_PER_LOOK = 256;
    private static final int BYTES_PER_LOOK = 4 << 20;

    sealed interface Job {}

    /** How much has been written since the load. */
    record Progress(long writes, long bytes) {}

    /** Changes that are kept or lost together, and the files that are not needed once they are kept. */
    record Flush(List<Change> changes, List<String> obsoleteFiles, Progress progress) implements Job {}

    record Roll(LogCheckpoint checkpoint, List<Shelf> shelves, int format) implements Job {}

    private final Segments segments;
    private final WriterThreads workers;

    /** Is also told how much padding the frame got. */
    private final ObjIntConsumer<Progress> onSynced;

    private final Queue<Job> jobs = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean busy = new AtomicBoolean();
    private final AtomicBoolean looking = new AtomicBoolean();

    /** Those of the frame that is being written. They stay if the disk is full, so that the same frame is tried again. */
    private final List<Flush> flushes = new ArrayList<>();

    private long bytesSinceLook;

    LogWriter(Segments segments, WriterThreads workers, ObjIntConsumer<Progress> onSynced) {
        this.segments = segments;
        this.workers = workers;
        this.onSynced = onSynced;
    }

    void submit(Job job) {
        jobs.add(job);
        wake();
    }

    int durableFormat() {
        return segments.format();
    }

    void lookAtFreeSpaceSoon() {
        if (!looking.getAndSet(true)) {
            workers.onLogWriter(() -> {
                looking.set(false);
                segments.lookAtFreeSpace();
            });
        }
    }

    private void wake() {
        if (!jobs.isEmpty() && busy.compareAndSet(false, true)) {
            run(this::startNext);
        }
    }

    /** No look gets past a task that waits for room, so that task itself lets go of what the store can spare. */
    private void run(WriterThreads.Task task) {
        workers.onLogWriter(() -> {
            try {
                task.run();
            } catch (DiskFullException e) {
                segments.lookAtFreeSpace();
                throw e;
            }
        });
    }

    private void startNext() throws IOException {
        switch (flushes.isEmpty() ? jobs.peek() : flushes.getFirst()) {
            case null -> rest(); // The job that woke us went into the last frame.
            case Roll roll -> {
                segments.start(roll.checkpoint(), roll.shelves(), roll.format());
                jobs.remove();
                rest();
            }
            case Flush _ -> writeFrame();
        }
    }

    private void rest() {
        busy.set(false);
        wake();
    }

    private void writeFrame() throws IOException {
        if (flushes.isEmpty()) {
            gatherFlushes();
        }
        var frame = new ArrayList<Payload>();
        for (Flush flush : flushes) {
            for (Change change : flush.changes()) {
                frame.add(change.encoded());
            }
        }
        int paddingBytes = segments.write(Payload.join(frame));
        // A task of its own, so that a simulator can cut the power between the write and the sync.
        run(() -> syncFrame(paddingBytes));
    }

    private void gatherFlushes() {
        long bytes = 0;
        while (bytes < FULL_FRAME_BYTES && jobs.peek() instanceof Flush flush) {
            jobs.remove();
            flushes.add(flush);
            for (Change change : flush.changes()) {
                bytes += change.size();
            }
        }
        bytesSinceLook += Math.max(bytes, BYTES_PER_LOOK / FRAMES_PER_LOOK);
    }

    /** It runs again if what follows the sync finds no room, which the obsolete files may be holding. */
    private void syncFrame(int paddingBytes) throws IOException {
        segments.sync();
        for (Flush flush : flushes) {
            flush.obsoleteFiles().forEach(segments::deleteInBackground);
            flush.obsoleteFiles().clear();
        }
        for (Flush flush : flushes) {
            for (Change change : flush.changes()) {
                segments.onDurable(change);
            }
        }
        Progress progress = flushes.getLast().progress();
        flushes.clear();
        workers.onCaller(() -> onSynced.accept(progress, paddingBytes));
        if (bytesSinceLook >= BYTES_PER_LOOK) {
            bytesSinceLook = 0;
            segments.lookAtFreeSpace();
        }
        rest();
    }
}
