package io.muster.client;

import io.muster.client.engine.Engine;
import io.muster.client.engine.calls.CallOptions;
import io.muster.client.engine.calls.ChainBuilder;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Request.Kind;
import io.muster.client.engine.transport.GivenAddresses;
import io.muster.client.engine.transport.Settings;
import io.muster.client.net.SocketEnvironment;
import io.muster.protocol.net.Tls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A client of a Muster cluster. It is thread-safe, holds one connection, and retries and reconnects by itself: every
 * call takes effect at most once.
 *
 * <pre>{@code
 * try (Muster muster = Muster.connect("10.0.0.1:7400,10.0.0.2:7400")) {
 *     long tree = muster.counter("trees").getAndIncrement();
 *     muster.map("stats").merge("root", histogram);
 *     muster.barrier("step", 6000).await();
 * }
 * }</pre>
 *
 * <p>Values are null, booleans, longs, doubles, strings, {@code byte[]}, arrays of boolean, int, long, float
 * or double, {@link io.muster.protocol.NdArray}s of those in any shape, sparse vectors,
 * and lists and string-keyed maps of those. Futures complete on an I/O thread that other clients share, so
 * their callbacks must be quick and must not block.
 */
public final class Muster implements AutoCloseable {
    private final Caller caller;

    private Muster(Caller caller) {
        this.caller = caller;
    }

    /** Connects through any of {@code HOST:PORT[,HOST:PORT...]}, with default settings. */
    public static Muster connect(String addresses) {
        return builder().addresses(addresses).connect();
    }

    public static Builder builder() {
        return new Builder();
    }

    public Counter counter(String name) {
        return new Counter(caller, name);
    }

    public SharedMap map(String name) {
        return new SharedMap(caller, name);
    }

    public Latch latch(String name) {
        return new Latch(caller, name);
    }

    public Barrier barrier(String name, int parties) {
        return new Barrier(caller, name, parties);
    }

    /** An allreduce of sums. */
    public Allreduce allreduce(String name, int parties) {
        return allreduce(name, parties, SharedMap.Merge.SUM);
    }

    public Allreduce allreduce(String name, int parties, SharedMap.Merge how) {
        return new Allreduce(caller, name, parties, how);
    }

    public SharedValue value(String name) {
        return new SharedValue(caller, name);
    }

    public SharedQueue queue(String name) {
        return new SharedQueue(caller, name);
    }

    public SharedSemaphore semaphore(String name) {
        return new SharedSemaphore(caller, name);
    }

    /** The tasks numbered from 0 to {@code count - 1}. A set is done once, so give each level or round its own name. */
    public Tasks tasks(String name, int count) {
        return new Tasks(caller, name, count, null);
    }

    /** One worker's place in a team, whose data has up to 8,192 parts. The worker holds {@code room} of them at most. */
    public <P> Team<P> team(String name, int parts, int room) {
        return new Team<>(caller, name, parts, room);
    }

    /** An object of a type of your own, given by its interface. An operator must have deployed the type. */
    public <T> OwnObject<T> object(Class<T> type, String name) {
        return new OwnObject<>(caller, type, name);
    }

    public Namespaces namespaces() {
        return new Namespaces(caller);
    }

    /** Calls any method of any type, exactly once and within the client's deadline. */
    public @Nullable Object call(String type, String name, String method, @Nullable Object... arguments) {
        return caller.block(() -> withLentArrays().callAsync(type, name, method, arguments));
    }

    public CompletableFuture<@Nullable Object> callAsync(
            String type, String name, String method, @Nullable Object... arguments) {
        return caller.submit(caller.request(Kind.of(type, method), Decoding::anything, type, name, method, arguments));
    }

    /** Calls a method that only reads. Like any read, it is recorded only for a named client. */
    public @Nullable Object read(String type, String name, String method, @Nullable Object... arguments) {
        return caller.block(() -> readAsync(type, name, method, arguments));
    }

    public CompletableFuture<@Nullable Object> readAsync(
            String type, String name, String method, @Nullable Object... arguments) {
        return caller.submit(
                caller.request(Kind.ofRead(type, method), Decoding::anything, type, name, method, arguments));
    }

    /** Calls a method that may wait. It has no deadline unless one is asked for. */
    public @Nullable Object await(String type, String name, String method, @Nullable Object... arguments) {
        return caller.block(() -> withLentArrays().awaitAsync(type, name, method, arguments));
    }

    public CompletableFuture<@Nullable Object> awaitAsync(
            String type, String name, String method, @Nullable Object... arguments) {
        return caller.submit(caller.request(Kind.WAIT, Decoding::anything, type, name, method, arguments));
    }

    /**
     * Makes a named client's calls one after another, in one round trip. The node begins each call when the one before
     * has succeeded. A chain is not atomic: other callers see its calls one by one.
     *
     * <pre>{@code
     * long[] total = muster.chain(next -> {
     *     next.map("stats").mergeAsync("root", histogram);
     *     next.barrier("step", 6000).awaitAsync();
     *     return next.map("stats").getLongsAsync("root");
     * });
     * }</pre>
     *
     * <p>After an {@link OutcomeUnknownException}, repeat the whole chain: no call of it runs twice. The calls' own
     * futures complete when the chain ends, and only the chain's future can be cancelled.
     *
     * @param calls makes the calls with the {@code Async} methods of the view that it is given, and returns the future
     *     whose value the chain should have
     * @throws ChainBrokenException if a call did not happen after others had succeeded
     */
    public <T> T chain(Function<Muster, CompletableFuture<T>> calls) {
        return caller.block(() -> chainAsync(calls));
    }

    public <T> CompletableFuture<T> chainAsync(Function<Muster, CompletableFuture<T>> calls) {
        return caller.submitChain(collector -> calls.apply(new Muster(collector)));
    }

    /**
     * On a chain's view: the calls that this makes run at once, in any order, when the chain's earlier calls have
     * succeeded. The chain goes on when all have. One may fail while the others take effect. None may wait.
     */
    public void sideBySide(Runnable calls) {
        ChainBuilder chain = caller.chain();
        if (chain == null) {
            throw new IllegalStateException("calls run side by side only in a chain: use the view that it gives");
        }
        chain.addSideBySide(calls);
    }

    /** As {@link #sideBySide(Runnable)}, and returns the future that {@code calls} does. */
    public <T> CompletableFuture<T> sideBySideAndGet(Supplier<CompletableFuture<T>> calls) {
        List<CompletableFuture<T>> made = new ArrayList<>(1);
        sideBySide(() -> made.add(calls.get()));
        return made.get(0);
    }

    /**
     * Saves a named client's small state with its place in the program, which frees its earlier results. Runs may
     * save their checkpoints at different places, as by the clock.
     */
    public void checkpoint(byte[] state) {
        caller.block(() -> checkpointAsync(state));
    }

    public CompletableFuture<Void> checkpointAsync(byte[] state) {
        return caller.submit(Request.checkpoint(caller.engine(), caller.options(), state, Decoding::nothing));
    }

    /**
     * Returns the state of a named client's last checkpoint, and counts further calls from there. The program must
     * carry on from just after the {@link #checkpoint} call that saved it, or from its beginning if there is none.
     */
    public Optional<byte[]> resume() {
        return caller.block(this::resumeAsync);
    }

    public CompletableFuture<Optional<byte[]>> resumeAsync() {
        return caller.submit(Request.resume(caller.engine(), caller.options()));
    }

    /**
     * A view of this named client whose reads, and waits that only watch, are never recorded. They see the present, so a
     * rerun may skip or add them. Its changes are numbered as usual.
     */
    public Muster unrecorded() {
        return new Muster(caller.with(caller.options().withUnrecordedReads()));
    }

    /** A view of this named client for one call, which is known by {@code key} and not by its place in the program. */
    public Muster step(String key) {
        return new Muster(caller.with(caller.options().withStep(key)));
    }

    /** A view of this named client for one call, which has this number and leaves the client's own numbering alone. */
    public Muster withSequence(long sequence) {
        return new Muster(caller.with(caller.options().withSequence(sequence)));
    }

    /** A view of this client whose calls, waits too, stop waiting for an answer after {@code deadline}. */
    public Muster withDeadline(Duration deadline) {
        return new Muster(caller.withDeadline(deadline));
    }

    /** A view of this client whose waits are withdrawn by the cluster after {@code limit}. */
    public Muster withWaitLimit(Duration limit) {
        return new Muster(caller.withWaitLimit(limit));
    }

    /**
     * A view of this client whose calls hold no copy of their arrays. Leave an array unchanged until its call's future,
     * or its chain's, is done, and a task's until the next task begins or the run ends. A call never sends other values
     * than it was given: it fails if it would have to.
     */
    public Muster withLentArrays() {
        return new Muster(caller.lending());
    }

    /** Connects if need be, and completes once the client has a node and has found its namespace. */
    public CompletableFuture<Void> ready() {
        return caller.submit(Request.ready(caller.engine(), caller.options(), Decoding::nothing));
    }

    /** The id of the cluster that this client is bound to, once it knows one. */
    public Optional<String> clusterId() {
        return caller.engine().clusterId();
    }

    /** The cluster's own clock as of the last answer, while the client is connected. Only differences mean anything. */
    public OptionalLong clusterTimeMillis() {
        return caller.engine().clusterTime();
    }

    /** The address of the node that this client is connected to just now. */
    public Optional<String> node() {
        return caller.engine().node();
    }

    /**
     * Closes the client and all its views. Calls without an answer fail, and arrivals that were made still count. Leases
     * are released, unless they have a time to live.
     *
     * @throws OutcomeUnknownException with any items that it took for callers who had given up, and could not put back.
     *     On an I/O thread, which cannot wait, it is logged instead.
     */
    @Override
    public void close() {
        caller.engine().close();
    }

    /** Settings for clients. One builder can make many, but is not thread-safe. */
    public static final class Builder {
        private GivenAddresses given = GivenAddresses.parse(List.of("127.0.0.1:7400"));
        private Settings.Homes homes = Settings.Homes.ANY;
        private Supplier<String> authToken = () -> "";
        private @Nullable String clientName;
        private @Nullable String namespaceName;
        private @Nullable Namespace namespace;
        private @Nullable Duration deadline;
        private long maxQueuedBytes = 64 << 20;
        private @Nullable Supplier<Tls> tls;

        private Builder() {}

        /**
         * Any live nodes, as {@code [ID@]HOST:PORT[,HOST:PORT...]}. The default is {@code 127.0.0.1:7400}. If an address is no
         * member's own, as a load balancer's is not, calls on objects need the cluster's id, from here or from a token.
         */
        public Builder addresses(String commaSeparated) {
            return addresses(List.of(commaSeparated.split(",", -1)));
        }

        /** An id stays with the builder until another is given. */
        public Builder addresses(List<String> addresses) {
            GivenAddresses parsed = GivenAddresses.parse(addresses);
            given = parsed.clusterId() == null ? new GivenAddresses(given.clusterId(), parsed.addresses()) : parsed;
            return this;
        }

        /** Goes to a node that was not given only when the given ones fail. By default clients spread over all. */
        public Builder preferGivenAddresses() {
            homes = Settings.Homes.PREFER_GIVEN;
            return this;
        }

        /** Never goes to a node that was not given. With one address, that node answers every {@code $node} call. */
        public Builder pinned() {
            homes = Settings.Homes.ONLY_GIVEN;
            return this;
        }

        /** Works in a namespace. Give workers its token: a bare name is refused if an earlier namespace had it too. */
        public Builder namespace(String nameOrToken) {
            if (nameOrToken.contains("/")) {
                return namespace(Namespace.parse(nameOrToken));
            }
            namespace = null;
            namespaceName = nameOrToken;
            return this;
        }

        public Builder namespace(Namespace namespace) {
            this.namespace = namespace;
            namespaceName = null;
            return this;
        }

        /** Makes a named client: a rerun under this name that makes the same calls gets the original results. */
        public Builder clientName(String name) {
            clientName = name;
            return this;
        }

        /** How long a call that is not a wait may go unanswered. The default is 30 seconds. */
        public Builder deadline(Duration deadline) {
            this.deadline = deadline;
            return this;
        }

        /** Sent only over {@link #tls}. A node without TLS asks for no token. */
        public Builder authToken(String token) {
            authToken = () -> token;
            return this;
        }

        /** Uses TLS and a token, as a secured cluster demands. A run token also gives the default namespace. */
        public Builder credentials(Credentials credentials) {
            tls = credentials.tls;
            authToken = credentials.token;
            return this;
        }

        /** Uses TLS of your own making, as through a proxy. The certificate must name the host that was dialed. */
        public Builder tls(SSLContext context) {
            tls = () -> new Tls(context, null);
            return this;
        }

        /**
         * How many bytes of calls may be unanswered, 64 MiB by default. Past that, further calls block their threads,
         * or fail if they are made on an I/O thread.
         */
        public Builder maxQueuedBytes(long bytes) {
            if (bytes <= 0) {
                throw new IllegalArgumentException("maxQueuedBytes must be positive, not " + bytes);
            }
            maxQueuedBytes = bytes;
            return this;
        }

        /** Makes a client and waits, up to its deadline, until it is {@link Muster#ready()}. */
        public Muster connect() {
            Muster muster = build();
            try {
                muster.caller.block(muster::ready);
                return muster;
            } catch (RuntimeException e) {
                muster.close();
                throw e;
            }
        }

        /** Makes a client that connects when it is first used. */
        public Muster build() {
            return build(new SocketEnvironment(given.addresses(), tls));
        }

        /** Internal: makes a client that runs on a simulator's time and network. */
        public Muster build(Environment environment) {
            Supplier<String> token = tls == null ? () -> "" : authToken;
            Namespace scope = namespace == null && namespaceName == null
                    ? RunToken.namespaceOf(authToken.get()).orElse(null)
                    : namespace;
            GivenAddresses cluster = scope == null ? given : given.in(scope.clusterId());
            Settings settings = new Settings(
                    cluster.addresses(),
                    cluster.clusterId(),
                    homes,
                    token,
                    clientName,
                    namespaceName,
                    scope,
                    deadline,
                    maxQueuedBytes);
            return new Muster(new Caller(new Engine(settings, environment), CallOptions.DEFAULTS, null, false));
        }
    }
}
