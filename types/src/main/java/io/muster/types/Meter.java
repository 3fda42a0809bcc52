package io.muster.types;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/** Bounds one call of deployed code, which {@link Metering} has made to report here. Each thread has its own. */
public final class Meter {
    private static final int MAX_DEPTH = 256;
    private static final long MAX_CPU_MILLIS = 200;
    private static final long MAX_ALLOCATED_MIB = 64;
    static final String TOO_MUCH_MEMORY = "allocated more than " + MAX_ALLOCATED_MIB + " MiB";
    static final String TOO_MUCH_TIME = "ran for more than " + MAX_CPU_MILLIS + " ms";
    private static final int MAX_ARRAY_LENGTH = 16 << 20;
    private static final int STEPS_PER_LOOK = 256;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<Meter> CURRENT = ThreadLocal.withInitial(Meter::new);

    private int depth;
    private long steps;
    private long cpuNanosAtStart;
    private long allocatedAtStart;
    private @Nullable String overrun;

    private Meter() {}

    public static Meter current() {
        return CURRENT.get();
    }

    /** At the start of a method. Returns its depth. */
    public int enter() {
        if (++depth > MAX_DEPTH) {
            throw stop("nested more than " + MAX_DEPTH + " calls");
        }
        step(depth);
        return depth;
    }

    public void leave(int ownDepth) {
        depth = ownDepth - 1;
    }

    /** Before a jump backwards. It is told the depth again, as a method that throws does not leave. */
    public void step(int ownDepth) {
        depth = ownDepth;
        if (++steps % STEPS_PER_LOOK == 0 || overrun != null) {
            look();
        }
    }

    /** Before an array is made, with its length. */
    public static int allocate(int length) {
        if (length > MAX_ARRAY_LENGTH) {
            throw current().stop("made an array of more than " + MAX_ARRAY_LENGTH + " elements");
        }
        if (length > Short.MAX_VALUE) {
            current().look();
        }
        return length;
    }

    void reset() {
        depth = 0;
        steps = 0;
        overrun = null;
        begin();
    }

    /** Before a method or constructor. The JVM counts what is allocated, so library calls and all arrays count too. */
    void begin() {
        cpuNanosAtStart = -1;
        allocatedAtStart = THREADS.getCurrentThreadAllocatedBytes();
    }

    /** After it, as its last step may have passed the limit by itself. */
    void end() {
        if (hasAllocatedTooMuch()) {
            throw stop(TOO_MUCH_MEMORY);
        }
        // Restoring and saving fields takes time, and makes up to a hundred times their size in garbage. That must not
        // lock
        // a large object, so only the process's watchdog bounds it.
        cpuNanosAtStart = Long.MAX_VALUE;
        allocatedAtStart = Long.MAX_VALUE;
    }

    /** Why the call was stopped. It stays set, so code that catches the error gains nothing. */
    @Nullable
    String overrun() {
        return overrun;
    }

    /** Counts time from the first look, so that a short call never asks the system. Pauses take no processor time. */
    private void look() {
        if (overrun != null) {
            throw stop(overrun);
        }
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        if (cpuNanosAtStart < 0) {
            cpuNanosAtStart = cpuNanos;
        } else if (cpuNanos - cpuNanosAtStart > MAX_CPU_MILLIS * 1_000_000) {
            throw stop(TOO_MUCH_TIME);
        }
        if (hasAllocatedTooMuch()) {
            throw stop(TOO_MUCH_MEMORY);
        }
    }

    private boolean hasAllocatedTooMuch() {
        return THREADS.getCurrentThreadAllocatedBytes() - allocatedAtStart > MAX_ALLOCATED_MIB << 20;
    }

    /** Fails the call, whatever its code catches. */
    Error stop(String why) {
        overrun = why;
        return new Error(why);
    }
}
