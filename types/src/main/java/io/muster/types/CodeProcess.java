package io.muster.types;

import io.muster.client.types.Contract;
import io.muster.ext.deployed.Program;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs deployed code in a JVM of its own, which is started when it is first needed. Whatever a call does, at worst it
 * ends that process: the call fails, and the next one starts another. Thread-safe, and calls block.
 */
public final class CodeProcess implements AutoCloseable {
    private static final List<String> JVM_FLAGS = List.of(
            "-Xms16m",
            "-Xmx256m",
            "-XX:MaxMetaspaceSize=128m",
            "-XX:MaxDirectMemorySize=16m",
            "-XX:+UseSerialGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            // For Internals. Deployed code may not use reflection.
            "--add-opens=java.base/java.util=ALL-UNNAMED",
            "--add-opens=java.base/java.util.function=ALL-UNNAMED",
            "--add-opens=java.base/java.util.regex=ALL-UNNAMED",
            "--add-opens=java.base/java.util.stream=ALL-UNNAMED",
            // Standard output carries the replies.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable");

    /** For a process that is frozen or only collects garbage. Counted in looks, as a pause of ours is not its fault. */
    private static final int LOOKS_BEFORE_KILLING = 20;

    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** The process ended during a request. The message says how, after the name of what was running. */
    private static final class Ended extends Exception {
        private static final long serialVersionUID = 1L;

        final boolean byTheCode;

        Ended(String how, boolean byTheCode) {
            super(how, null, false, false);
            this.byTheCode = byTheCode;
        }
    }

    private record Child(Process process, Pipe pipe) {}

    private interface Request<T> {
        T make() throws Ended;
    }

    /** One jar in a release, and a folder or jar for each module in a user's tests. */
    private final List<LoadedPath> classes = Stream.of(
                    CodeRunner.class, Contract.class, Program.class, Refusal.class, Values.class)
            .map(type -> Objects.requireNonNull(type.getProtectionDomain().getCodeSource())
                    .getLocation())
            .map(location -> Path.of(URI.create(location.toString())))
            .distinct()
            .map(LoadedPath::new)
            .toList();

    private final Path java;
    private @Nullable Child child;
    private long lastId;
    private volatile @Nullable ByteWriter unanswered;

    public CodeProcess() {
        this(Path.of(System.getProperty("java.home"), "bin", "java"));
    }

    CodeProcess(Path java) {
        this.java = java;
    }

    /** For each type in the jar, what its methods do. Throws {@link IllegalArgumentException} if it is refused. */
    public Map<String, ?> methodsOf(byte[] jar) {
        for (Object flaw : flawsOf(jar).values()) {
            throw new IllegalArgumentException(String.valueOf(flaw));
        }
        return inspect(Pipe.LOAD, jar);
    }

    /** For each of the jar's types that cannot be called, why not. Throws as {@link #methodsOf} does if the jar does not load. */
    public Map<String, ?> flawsOf(byte[] jar) {
        return inspect(Pipe.FLAWS, jar);
    }

    /** The fields that one of the jar's types stores. Throws as {@link #methodsOf} does. */
    FieldLayout fieldsOf(byte[] jar, String type) {
        return FieldLayout.fromValue(
                inspect(Pipe.FIELDS, jar).get(type) instanceof Map<?, ?> shapes ? shapes : Map.of());
    }

    private synchronized Map<String, ?> inspect(int kind, byte[] jar) {
        try {
            return retryingOnce(() -> install(kind, 0, jar));
        } catch (Ended e) {
            throw new IllegalArgumentException("loading it " + e.getMessage(), e);
        } catch (Program.Unavailable e) {
            throw new IllegalStateException(e.getMessage(), e);
        }
    }

    /** Each program has its own copy of the jar's classes. If the jar does not load, its calls fail. */
    public synchronized Program load(byte[] jar) {
        return new Remote(++lastId, jar, Versions.CURRENT);
    }

    @Override
    public synchronized void close() {
        if (child != null) {
            child.process.destroyForcibly();
            child = null;
        }
    }

    private final class Remote implements Program {
        private final long id;
        private final byte[] jar;
        private final int version;

        Remote(long id, byte[] jar, int version) {
            this.id = id;
            this.jar = jar;
            this.version = version;
        }

        @Override
        public Program beforeVersion7() {
            return new Remote(id, jar, Versions.VERSION_6);
        }

        @Override
        public Program beforeVersion8() {
            return new Remote(id, jar, Versions.VERSION_7);
        }

        @Override
        public Run run(String type, byte[] state, String method, ByteReader arguments) {
            ByteWriter request = new ByteWriter()
                    .u8(Pipe.RUN)
                    .varint(id)
                    .u8(version)
                    .text(type)
                    .blob(state)
                    .text(method);
            request.raw(arguments);
            long start = System.nanoTime();
            byte[] failure;
            try {
                ByteReader reply = retryingOnce(() -> loadingIfNeeded(request));
                boolean repeatable = reply.bool();
                byte[] result = reply.bool() ? reply.blob() : null;
                return new Run(result, reply.bool() ? reply.blob() : state, repeatable, System.nanoTime() - start);
            } catch (Ended e) {
                failure = Implementation.failure(method, String.valueOf(e.getMessage()));
            } catch (IllegalArgumentException | MalformedException e) {
                failure = Status.FAILED.result("the deployed jar cannot be used, as " + e.getMessage());
            }
            return new Run(failure, state, false, System.nanoTime() - start);
        }

        private ByteReader loadingIfNeeded(ByteWriter request) throws Ended {
            ByteReader reply = exchange(request);
            while (!reply.bool()) {
                install(Pipe.LOAD, id, jar);
                reply = exchange(request);
            }
            return reply;
        }
    }

    /** Somebody else may have ended the process, which must not fail the call that happens to find out. */
    private synchronized <T> T retryingOnce(Request<T> request) throws Ended {
        try {
            return request.make();
        } catch (Ended e) {
            if (e.byTheCode) {
                throw e;
            }
            return request.make();
        }
    }

    @SuppressWarnings("unchecked") // The keys of a value's map are text.
    private Map<String, ?> install(int kind, long id, byte[] jar) throws Ended {
        Object reply = Values.read(exchange(new ByteWriter().u8(kind).varint(id).blob(jar)));
        if (reply instanceof Map<?, ?> methods) {
            return (Map<String, ?>) methods;
        }
        throw new IllegalArgumentException(String.valueOf(reply));
    }

    private ByteReader exchange(ByteWriter request) throws Ended {
        if (child == null) {
            start();
        }
        Child running = Objects.requireNonNull(child);
        unanswered = request;
        try {
            running.pipe.send(request);
            return running.pipe.receive();
        } catch (IOException e) {
            int status = exitStatus(running.process);
            close();
            throw switch (status) {
                case CodeRunner.OUT_OF_MEMORY -> new Ended(Meter.TOO_MUCH_MEMORY, true);
                case CodeRunner.OUT_OF_TIME -> new Ended(Meter.TOO_MUCH_TIME, true);
                default -> new Ended("ended the process that runs deployed code, with status " + status, false);
            };
        } finally {
            unanswered = null;
        }
    }

    /** A process that does not greet has failed before any deployed code could be the cause. */
    private void start() {
        try {
            List<String> command = new ArrayList<>(JVM_FLAGS);
            command.addFirst(java.toString());
            command.addAll(List.of("-cp", classPath(), CodeRunner.class.getName()));
            ProcessBuilder builder = new ProcessBuilder(command);
            // Only the encoding of file names is kept, for the class path. The rest may hold secrets and JVM flags.
            builder.environment().keySet().retainAll(List.of("LANG", "LC_ALL", "LC_CTYPE", "LD_LIBRARY_PATH"));
            Process process = builder.start();
            Thread.ofPlatform().name("code-watchdog").daemon().start(() -> watch(process));
            Thread.ofPlatform().name("code-errors").daemon().start(() -> passOnErrors(process));
            child = new Child(process, new Pipe(process.getInputStream(), process.getOutputStream()));
            ByteReader greeting = exchange(new ByteWriter().u8(Pipe.GREET));
            if (!greeting.hasMore() || greeting.u8() != Versions.CURRENT) {
                close();
                throw new Program.Unavailable(
                        "the JVM for deployed code is of another release, which has replaced this node's jar: restart the node");
            }
        } catch (IOException e) {
            throw new Program.Unavailable("the JVM for deployed code does not start: " + e.getMessage());
        } catch (Ended e) {
            throw new Program.Unavailable("the JVM for deployed code ends as it starts");
        }
    }

    /** Labelled, or its running out of memory would read in the log as the node's. */
    private static void passOnErrors(Process process) {
        byte[] buffer = new byte[8 << 10];
        try (InputStream errors = process.getErrorStream()) {
            for (int length = errors.read(buffer); length >= 0; length = errors.read(buffer)) {
                new String(buffer, 0, length, StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> !line.isBlank())
                        .forEach(line -> System.err.println("The JVM for deployed code: " + line));
            }
        } catch (IOException _) {
            // The process has been killed, which the request in hand reports.
        }
    }

    @SuppressWarnings("ReferenceEquality") // It is the very request that must not last.
    private void watch(Process process) {
        ByteWriter watched = null;
        for (int looks = 0; process.isAlive(); ) {
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
            ByteWriter current = unanswered;
            looks = current != null && current == watched ? looks + 1 : 0;
            watched = current;
            if (looks >= LOOKS_BEFORE_KILLING) {
                process.toHandle().destroyForcibly();
            }
        }
    }

    private static int exitStatus(Process process) {
        return process.onExit()
                .thenApply(Process::exitValue)
                .completeOnTimeout(-1, 5, TimeUnit.SECONDS)
                .join();
    }

    private String classPath() throws IOException {
        StringJoiner paths = new StringJoiner(File.pathSeparator);
        for (LoadedPath loaded : classes) {
            paths.add(loaded.find().toString());
        }
        return paths.toString();
    }
}
