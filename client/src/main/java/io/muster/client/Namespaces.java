package io.muster.client;

import io.muster.client.engine.calls.Request.Kind;
import io.muster.protocol.Secrets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The cluster's namespaces, each of which scopes the objects and client names of one run. */
public final class Namespaces {
    private final Caller caller;

    Namespaces(Caller caller) {
        this.caller = caller;
    }

    /** Creates a namespace, or fails with {@code Status.FAILED} if the name is taken. */
    public Namespace create(String name) {
        return caller.block(() -> createAsync(name));
    }

    public CompletableFuture<Namespace> createAsync(String name) {
        return call(Kind.CHANGE, generation -> namespace(name, generation), "create", checked(name));
    }

    /** Creates a namespace that is dropped after {@code ttl}. */
    public Namespace create(String name, Duration ttl) {
        return caller.block(() -> createAsync(name, ttl));
    }

    public CompletableFuture<Namespace> createAsync(String name, Duration ttl) {
        return call(Kind.CHANGE, generation -> namespace(name, generation), "create", checked(name), ttl.toMillis());
    }

    /**
     * Creates a namespace that may hold about {@code quotaBytes}. Past that, its calls are refused as on a full node.
     *
     * @param ttl null to keep it until it is dropped
     */
    public Namespace create(String name, @Nullable Duration ttl, long quotaBytes) {
        return caller.block(() -> createAsync(name, ttl, quotaBytes));
    }

    public CompletableFuture<Namespace> createAsync(String name, @Nullable Duration ttl, long quotaBytes) {
        return call(
                Kind.CHANGE,
                generation -> namespace(name, generation),
                "create",
                checked(name),
                millis(ttl),
                quotaBytes);
    }

    /** Keeps the namespace for at least {@code ttl} from now, or with null until it is dropped. */
    public NamespaceLimits extend(Namespace namespace, @Nullable Duration ttl) {
        return caller.block(() -> extendAsync(namespace, ttl));
    }

    public CompletableFuture<NamespaceLimits> extendAsync(Namespace namespace, @Nullable Duration ttl) {
        return callAbout(namespace, "extend", millis(ttl));
    }

    /** Sets, raises or lowers the quota. {@link Long#MAX_VALUE} takes it away. */
    public NamespaceLimits setQuota(Namespace namespace, long bytes) {
        return caller.block(() -> setQuotaAsync(namespace, bytes));
    }

    public CompletableFuture<NamespaceLimits> setQuotaAsync(Namespace namespace, long bytes) {
        return callAbout(namespace, "set-quota", bytes);
    }

    /** Returns the time left and the quota of every namespace. */
    public List<NamespaceLimits> limits() {
        return caller.block(this::limitsAsync);
    }

    public CompletableFuture<List<NamespaceLimits>> limitsAsync() {
        // Through the log, as only that brings the clock up to date.
        return call(Kind.CHANGE, this::limitsIn, "limits");
    }

    /** Returns the namespace that has this name now. */
    public Optional<Namespace> find(String name) {
        return caller.block(() -> findAsync(name));
    }

    public CompletableFuture<Optional<Namespace>> findAsync(String name) {
        return call(Kind.READ, found -> Optional.ofNullable(found).map(it -> namespace(name, it)), "find", name);
    }

    /** Frees everything in the namespace that has this name now, wakes its waiters, and says whether it existed. */
    public boolean drop(String name) {
        return caller.block(() -> dropAsync(name));
    }

    public CompletableFuture<Boolean> dropAsync(String name) {
        return call(Kind.CHANGE, Boolean.class::cast, "drop", name);
    }

    /** Drops this generation only, never a later namespace of the same name. */
    public boolean drop(Namespace namespace) {
        return caller.block(() -> dropAsync(namespace));
    }

    public CompletableFuture<Boolean> dropAsync(Namespace namespace) {
        return callIn(namespace, Boolean.class::cast, "drop", namespace.name(), namespace.generation());
    }

    /** Returns all namespaces. */
    public List<Namespace> list() {
        return caller.block(this::listAsync);
    }

    public CompletableFuture<List<Namespace>> listAsync() {
        return call(Kind.READ, this::namespaces, "list");
    }

    private <T> CompletableFuture<T> call(Kind kind, Function<Object, T> convert, String method, Object... arguments) {
        return caller.submit(caller.request(kind, convert, "$namespaces", "all", method, arguments));
    }

    private CompletableFuture<NamespaceLimits> callAbout(Namespace namespace, String method, long limit) {
        return callIn(
                namespace, rows -> limitsIn(rows).get(0), method, namespace.name(), namespace.generation(), limit);
    }

    private <T> CompletableFuture<T> callIn(
            Namespace where, Function<Object, T> convert, String method, Object... arguments) {
        return caller.submit(caller.request(Kind.CHANGE, convert, "$namespaces", "all", method, arguments)
                .onlyIn(where.clusterId()));
    }

    private List<NamespaceLimits> limitsIn(Object rows) {
        return ((List<?>) rows).stream().map(row -> limitsOf((List<?>) row)).toList();
    }

    private NamespaceLimits limitsOf(List<?> row) {
        long millisLeft = (Long) row.get(2);
        long quota = (Long) row.get(3);
        return new NamespaceLimits(
                namespace((String) row.get(0), row.get(1)),
                millisLeft < 0 ? Optional.empty() : Optional.of(Duration.ofMillis(millisLeft)),
                quota < 0 ? OptionalLong.empty() : OptionalLong.of(quota));
    }

    private static long millis(@Nullable Duration ttl) {
        return ttl == null ? Long.MAX_VALUE : ttl.toMillis();
    }

    private List<Namespace> namespaces(Object generations) {
        return Decoding.map(generations).entrySet().stream()
                .map(entry -> namespace(entry.getKey(), entry.getValue()))
                .toList();
    }

    private Namespace namespace(String name, Object generation) {
        return new Namespace(caller.engine().clusterId().orElseThrow(), name, (Long) generation);
    }

    private static String checked(String name) {
        if (name.contains("/")) {
            throw new IllegalArgumentException("a namespace's name cannot hold '/', which marks a token: " + name);
        }
        if (RunToken.namespaceOf(name).isPresent()) {
            throw new IllegalArgumentException(
                    "a namespace's name is public, so it cannot be the run token " + Secrets.hiddenIn(name));
        }
        return name;
    }
}
