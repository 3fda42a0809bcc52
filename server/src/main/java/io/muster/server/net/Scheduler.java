package io.muster.server.net;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks things of Linux's scheduler for one thread, which the threads that it later starts inherit. None needs privileges. */
@SuppressWarnings("restricted") // A node runs with native access.
final class Scheduler {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);

    // Older C libraries have no functions for these calls.
    private static final boolean X86 = "amd64".equals(System.getProperty("os.arch"));
    private static final int SCHED_SETAFFINITY = X86 ? 203 : 122;
    private static final int SCHED_SETATTR = X86 ? 314 : 274;
    private static final int SCHED_GETATTR = X86 ? 315 : 275;

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int RUNTIME_AT = 24;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private Scheduler() {}

    static void confine(int thread, int core) {
        BitSet cores = new BitSet();
        cores.set(core);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
            call(SCHED_SETAFFINITY, thread, mask.byteSize(), mask.address());
        }
    }

    /** From Linux 6.12, a thread with a shorter slice than the running one takes over as soon as it wakes. */
    static void setSlice(int thread, long nanos) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (call(SCHED_GETATTR, thread, attributes.address(), ATTRIBUTES_BYTES)) {
                attributes.set(JAVA_LONG, RUNTIME_AT, nanos);
                call(SCHED_SETATTR, thread, attributes.address(), 0);
            }
        }
    }

    /** A refusal costs only speed. */
    private static boolean call(long number, long thread, long second, long third) {
        try {
            boolean done = (long) SYSCALL.invokeExact(number, thread, second, third, 0L) == 0;
            if (!done) {
                LOG.info("The scheduler refused system call {} for thread {}", number, thread);
            }
            return done;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
