package io.muster.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.DidNotHappenException;
import io.muster.client.types.Contract;
import io.muster.ext.Extensions;
import io.muster.objects.BuiltInTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.GroupStates;
import io.muster.state.api.Divergence;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Tests one object of a type without a cluster. The code is screened, loaded and run as a node does it, in another process, on two
 * replicas that each have their own copy of its classes. If they disagree, the call throws {@link AssertionError}.
 * Not thread-safe.
 */
public final class TypeKit<T> {
    private static final CodeProcess PROCESS = new CodeProcess();

    private final Class<T> type;
    private final Contract contract;
    private final List<GroupStates> nodes = List.of(newNode(), newNode());
    private final List<GroupState> replicas =
            nodes.stream().map(node -> node.empty(0, Slots.COUNT)).toList();
    private final Map<Long, CompletableFuture<@Nullable Object>> unanswered = new HashMap<>();
    private long calls;
    private byte @Nullable [] deployed;

    private TypeKit(Class<T> type) {
        this.type = type;
        contract = Contract.of(type);
    }

    /** Deploys the jar, or the folder of classes, that the interface came from. */
    public static <T> TypeKit<T> of(Class<T> type) {
        try {
            return of(
                    type,
                    Path.of(type.getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI()));
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(e);
        }
    }

    public static <T> TypeKit<T> of(Class<T> type, Path jarOrFolder) {
        TypeKit<T> kit = new TypeKit<>(type);
        kit.deploy(jarOrFolder);
        return kit;
    }

    /** Deploys a new version over the object as it stands. */
    public void deploy(Path jarOrFolder) {
        byte[] jar = read(jarOrFolder);
        Map<String, ?> methods = PROCESS.methodsOf(jar);
        NewVersion next = new NewVersion(PROCESS, jar, calls + 1);
        if (deployed != null) {
            next.replace(contract.name(), deployed);
        }
        deployed = next.jar();
        resultOf(send(Operation.RANGE_TYPE, "deploy", calls + 1, deployed, methods));
    }

    /** The object behind its interface. A call that has to wait throws: make it through {@link #callAsync}. */
    public T proxy() {
        return contract.proxy(type, call -> resultOf(send(call)));
    }

    /** Makes one call. The future is complete on return, unless the call has to wait for a later one. */
    @SuppressWarnings("unchecked") // The conversion is to the method's own return type.
    public <R> CompletableFuture<R> callAsync(Function<T, R> call) {
        return (CompletableFuture<R>) send(contract.capture(type, call));
    }

    private CompletableFuture<@Nullable Object> send(Contract.Call call) {
        return send(contract.name(), call.method(), call.arguments())
                .thenApply(call.signature().result()::fromValue);
    }

    private CompletableFuture<@Nullable Object> send(String typeName, String method, @Nullable Object... arguments) {
        ByteWriter out = new ByteWriter();
        calls++;
        CallHeader.named(
                out, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, "kit".getBytes(UTF_8), calls, 0);
        Operation.begin(out, typeName, "0", method);
        Arrays.stream(arguments).forEach(argument -> Values.write(out, argument));
        CallView call = new CallView().wrap(out.array(), 0, out.size());
        CompletableFuture<@Nullable Object> future = new CompletableFuture<>();
        unanswered.put(calls, future);
        Replies answers = new Answers();
        replicas.forEach(replica -> replica.apply(new Envelope(call, 0, calls), false, answers));
        Stream.generate(() -> replicas.getFirst().proposeOutcomes(1, Room.UNLIMITED, () -> {}))
                .takeWhile(Objects::nonNull)
                .forEach(rounds -> replicas.forEach(replica -> replica.applyOutcomes(new ByteReader(rounds), answers)));
        for (GroupStates node : nodes) {
            for (Divergence divergence : node.takeDivergences()) {
                throw new AssertionError(
                        "'" + divergence.method() + "' of " + divergence.type() + " is not deterministic");
            }
        }
        return future;
    }

    private final class Answers implements Replies {
        @Override
        public void send(int origin, long tag, byte[] result) {
            CompletableFuture<@Nullable Object> future = unanswered.remove(tag);
            ByteReader in = new ByteReader(result);
            Status status = Status.of(in.u8());
            if (future != null && status == Status.OK) {
                future.complete(Values.read(in));
            } else if (future != null) {
                future.completeExceptionally(
                        new DidNotHappenException(status, new String(in.raw(in.remaining()), UTF_8)));
            }
        }

        @Override
        public void send(int origin, long tag, long value) {
            send(origin, tag, Values.result(value));
        }
    }

    private static @Nullable Object resultOf(CompletableFuture<@Nullable Object> future) {
        return switch (future.state()) {
            case SUCCESS -> future.resultNow();
            case FAILED -> throw (RuntimeException) future.exceptionNow();
            default -> throw new IllegalStateException("the call has to wait: make it through callAsync");
        };
    }

    private static GroupStates newNode() {
        return new GroupStates(
                BuiltInTypes.all(), GroupStates.DEFAULT_FORGET_AFTER_MILLIS, new Extensions(PROCESS::load));
    }

    private static byte[] read(Path path) {
        try {
            return Files.isDirectory(path) ? zip(path) : Files.readAllBytes(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] zip(Path folder) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(bytes);
                Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                zip.putNextEntry(new ZipEntry(folder.relativize(file).toString().replace(File.separatorChar, '/')));
                Files.copy(file, zip);
            }
        }
        return bytes.toByteArray();
    }
}
