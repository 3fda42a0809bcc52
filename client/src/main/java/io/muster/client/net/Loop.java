package io.muster.client.net;

import io.muster.protocol.net.PollPacer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An I/O thread, shared by many clients. It lends them its buffers, so that an idle connection holds none. */
final class Loop extends Thread {
    private static final int BUFFER_BYTES = 128 << 10;

    /** Holds the largest TLS record. */
    private static final int RECORD_BYTES = 40 << 10;

    /** Shorter than the time to a first ping, so that a call need not wake the thread just to set its alarm. */
    private static final long MAX_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** With fewer connections than this, quick events are one caller's, whom a nap would only slow down. */
    private static final int PACED_CONNECTIONS = 32;

    private static final int BUSY_EVENTS_PER_SECOND = 3000;
    private static final long AWAKE = Long.MIN_VALUE;
    private static final long ORIGIN = System.nanoTime();
    private static final @Nullable Loop[] LOOPS = new Loop[Runtime.getRuntime().availableProcessors()];
    private static int nextLoop;
    private static volatile boolean exiting;

    static {
        try {
            Runtime.getRuntime().addShutdownHook(new Thread(Loop::prepareForExit, "muster-exit"));
        } catch (IllegalStateException alreadyExiting) {
            exiting = true;
        }
    }

    final Selector selector;
    final ByteBuffer readBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final byte[] plainBytes = new byte[BUFFER_BYTES + RECORD_BYTES];
    final byte[] recordBytes = new byte[BUFFER_BYTES];
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> slowTasks = new ConcurrentLinkedQueue<>();
    private final Queue<SocketLink> unflushed = new ArrayDeque<>();
    private final Alarms alarms = new Alarms();
    private final Consumer<SelectionKey> onReady = this::serve;
    private final PollPacer pacer = new PollPacer(BUSY_EVENTS_PER_SECOND);
    private volatile long asleepUntil = AWAKE;

    private Loop(int index) throws IOException {
        super(null, null, "muster-io-" + index, 0, false);
        selector = Selector.open();
        setDaemon(true);
    }

    /** Loops are handed out in turn, and each starts when it gets its first client. */
    static synchronized Loop next() {
        int index = nextLoop;
        Loop loop = LOOPS[index];
        if (loop == null) {
            try {
                loop = new Loop(index);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            loop.start();
            LOOPS[index] = loop;
        }
        nextLoop = (index + 1) % LOOPS.length;
        return loop;
    }

    /** The JVM's exit waits for threads that are in a system call. Loops go on serving, for other shutdown hooks. */
    private static synchronized void prepareForExit() {
        exiting = true;
        for (Loop loop : LOOPS) {
            if (loop != null) {
                loop.selector.wakeup();
            }
        }
    }

    static long now() {
        return System.nanoTime() - ORIGIN;
    }

    void execute(Runnable task) {
        tasks.add(task);
        wakeBy(AWAKE);
    }

    /**
     * Runs one such task in a turn, after all other work. So a crowd of TLS handshakes, at milliseconds each, holds up
     * neither calls nor the handshakes that have begun.
     */
    void executeSlow(Runnable task) {
        slowTasks.add(task);
        wakeBy(AWAKE);
    }

    void wakeAt(Alarms.Alarm alarm, long nanos, Runnable tick) {
        alarms.set(alarm, nanos, tick);
        wakeBy(nanos);
    }

    /** From this thread only: writes the link's frames, in one go, once the current event has been handled. */
    void flushSoon(SocketLink link) {
        unflushed.add(link);
    }

    @Override
    public void run() {
        while (true) {
            try {
                turn();
            } catch (IOException | RuntimeException | Error e) {
                report(e);
            }
        }
    }

    /** Thousands of other clients depend on this thread, so it goes on after any failure. */
    private void report(Throwable failure) {
        getUncaughtExceptionHandler().uncaughtException(this, failure);
    }

    /** Alarms come after reading, so that an answer that is already here is never taken for silence. */
    private void turn() throws IOException {
        int served = select();
        for (int left = 1024; left > 0 && !tasks.isEmpty(); left--) {
            tasks.remove().run();
        }
        long now = now();
        if (now >= alarms.earliest()) {
            alarms.ringDue(now, this::report);
        }
        flush();
        if (tasks.isEmpty() && selector.keys().size() >= PACED_CONNECTIONS) {
            pacer.rest(served);
        }
        if (!slowTasks.isEmpty()) {
            slowTasks.remove().run();
        }
    }

    private int select() throws IOException {
        Thread.interrupted(); // A callback may have set the flag, which would turn every select into a spin.
        long now = now();
        asleepUntil = now + MAX_SLEEP_NANOS; // First, so that whoever adds work after the checks below wakes us.
        long nanos = Math.min(MAX_SLEEP_NANOS, alarms.earliest() - now);
        int served;
        if (nanos <= 0 || !tasks.isEmpty() || !slowTasks.isEmpty()) {
            asleepUntil = AWAKE;
            served = selector.selectNow(onReady);
        } else {
            served = selector.select(onReady, exiting ? 1 : TimeUnit.NANOSECONDS.toMillis(nanos) + 1);
        }
        asleepUntil = AWAKE;
        return served;
    }

    private void serve(SelectionKey key) {
        if (asleepUntil != AWAKE) {
            asleepUntil = AWAKE;
        }
        ((SocketLink) key.attachment()).serve(key);
        flush();
    }

    private void flush() {
        for (SocketLink link = unflushed.poll(); link != null; link = unflushed.poll()) {
            link.flush();
        }
    }

    private void wakeBy(long nanos) {
        if (nanos < asleepUntil) {
            selector.wakeup();
        }
    }
}
