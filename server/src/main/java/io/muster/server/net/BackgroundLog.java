package io.muster.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A node's stderr, which never blocks its writer. If the reader stalls, lines are dropped, and later counted in the log. */
public final class BackgroundLog extends OutputStream {
    private static final int MOST_QUEUED_BYTES = 1 << 20;

    private final PrintStream destination;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("stderr").daemon().factory());
    private int queuedBytes;
    private long droppedBytes;

    public BackgroundLog(PrintStream destination) {
        this.destination = destination;
        thread.execute(() -> {}); // Started by the node thread, it might be confined to that thread's core.
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (queuedBytes + length > MOST_QUEUED_BYTES) {
            droppedBytes += length;
            return;
        }
        if (droppedBytes > 0) {
            queue("%nmuster: %d bytes of this log were dropped, as nothing read it%n"
                    .formatted(droppedBytes)
                    .getBytes(UTF_8));
            droppedBytes = 0;
        }
        queue(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    /** Waits for what has been written so far to get out, but no longer than this. */
    public void drain(Duration limit) {
        CompletableFuture.runAsync(() -> {}, thread)
                .completeOnTimeout(null, limit.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private void queue(byte[] bytes) {
        queuedBytes += bytes.length;
        thread.execute(() -> {
            destination.write(bytes, 0, bytes.length);
            destination.flush();
            onWritten(bytes.length);
        });
    }

    private synchronized void onWritten(int length) {
        queuedBytes -= length;
    }
}
