package io.muster.types;

import io.muster.ext.deployed.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The program of a {@link CodeProcess}. It ends when its input does, or when the code that it runs will not stop. */
public final class CodeRunner {
    /** The exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
    static final int OUT_OF_MEMORY = 3;

    static final int OUT_OF_TIME = 4;

    /** Well past the {@link Meter}'s limit, as restoring, saving and the JDK's first use of a class count here. */
    private static final Duration CPU_PER_RUN = Duration.ofSeconds(2);

    private static final Duration CPU_PER_LOAD = Duration.ofSeconds(10);
    private static final Duration WATCH_EVERY = Duration.ofMillis(100);
    private static final int MAX_LOADED = 128;

    /** A request under way. The watchdog tells one from the next by identity. */
    private static final class Work {
        final Duration cpuLimit;

        Work(Duration cpuLimit) {
            this.cpuLimit = cpuLimit;
        }
    }

    private final LinkedHashMap<Long, TypeJar> jars = new LinkedHashMap<>(16, 0.75f, true);
    private volatile @Nullable Work work;

    private CodeRunner() {}

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT); // So that String.format and toUpperCase give the same on every machine.
        CodeRunner runner = new CodeRunner();
        long mainThread = Thread.currentThread().threadId();
        Thread.ofPlatform().name("watchdog").daemon().start(() -> runner.watch(mainThread));
        Pipe pipe = new Pipe(new FileInputStream(FileDescriptor.in), new FileOutputStream(FileDescriptor.out));
        try {
            while (true) {
                pipe.send(runner.answer(pipe.receive()));
            }
        } catch (IOException ownerHasGone) {
            Runtime.getRuntime().halt(0);
        }
    }

    private ByteWriter answer(ByteReader request) {
        int kind = request.u8();
        if (kind == Pipe.GREET) {
            return new ByteWriter().u8(Versions.CURRENT);
        }
        boolean loads = kind != Pipe.RUN;
        work = new Work(loads ? CPU_PER_LOAD : CPU_PER_RUN);
        ByteWriter reply = new ByteWriter();
        if (loads) {
            Values.write(reply, load(request.varint(), request.blob(), kind));
        } else {
            run(request, reply);
        }
        work = null;
        return reply;
    }

    private Object load(long id, byte[] jar, int kind) {
        try {
            TypeJar loaded = new TypeJar(jar);
            if (jars.size() >= MAX_LOADED) {
                jars.pollFirstEntry();
            }
            jars.put(id, loaded);
            return switch (kind) {
                case Pipe.FIELDS -> loaded.fields();
                case Pipe.FLAWS -> loaded.flaws();
                default -> loaded.methods();
            };
        } catch (IllegalArgumentException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private void run(ByteReader request, ByteWriter reply) {
        TypeJar jar = jars.get(request.varint());
        reply.bool(jar != null);
        if (jar != null) {
            Program program = switch (request.u8()) {
                // A node of 0.7.0 that finds this release's jar in place of its own sends 0 for 6 and 1 for 7.
                case 0, Versions.VERSION_6 -> jar.beforeVersion7();
                case 1, Versions.VERSION_7 -> jar.beforeVersion8();
                default -> jar;
            };
            String type = request.text();
            byte[] state = request.blob();
            Program.Run run = program.run(type, state, request.text(), request);
            reply.bool(run.repeatable());
            writeIfAny(reply, run.result());
            writeIfAny(reply, run.state() == state ? null : run.state());
        }
    }

    private static void writeIfAny(ByteWriter out, byte @Nullable [] bytes) {
        out.bool(bytes != null);
        if (bytes != null) {
            out.blob(bytes);
        }
    }

    /** The JDK's own loops are not metered, and a thread cannot be stopped, so the process is. */
    private void watch(long thread) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Work watched = null;
        long cpuNanosAtStart = 0;
        while (true) {
            LockSupport.parkNanos(WATCH_EVERY.toNanos());
            long cpuNanos = threads.getThreadCpuTime(thread);
            Work current = work;
            if (current == null || !current.equals(watched)) {
                watched = current;
                cpuNanosAtStart = cpuNanos;
            } else if (cpuNanos - cpuNanosAtStart > current.cpuLimit.toNanos()) {
                Runtime.getRuntime().halt(OUT_OF_TIME);
            }
        }
    }
}
