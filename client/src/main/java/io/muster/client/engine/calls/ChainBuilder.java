package io.muster.client.engine.calls;

import io.muster.client.DidNotHappenException;
import io.muster.client.engine.calls.Request.Kind;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects a chain's requests, on one thread, and makes of them the one request that the engine gets. */
public final class ChainBuilder {
    private final Request.Owner owner;
    private final int clientNameBytes;
    private final CallOptions options;
    private final Chain chain = new Chain();
    private Kind kind = Kind.CHANGE;
    private @Nullable RuntimeException refusal;
    private boolean sideBySide;
    private boolean ended;

    public ChainBuilder(Request.Owner owner, int clientNameBytes, CallOptions options) {
        require(!options.isExplicit(), "a chain is numbered in program order, and takes no step key or number");
        this.owner = owner;
        this.clientNameBytes = clientNameBytes;
        this.options = options;
    }

    public void add(Request<?> link) {
        require(!ended, "the chain has been sent: its view of the client is of no further use");
        EncodedOperation operation = link.body.current();
        require(
                !operation.isSystem && link.kind.canBeChained() && link.options.recordsReads(),
                "only recorded calls to objects can be in a chain");
        if (LeaseCalls.isForHolders(operation.type, operation.method)) {
            link.failure = new DidNotHappenException(Status.BAD_ARGUMENT, LeaseCalls.NAMED_HOLDER_ADVICE);
        } else if (operation.effect.beginsLease()) {
            throw new IllegalStateException("a chain cannot hold " + operation
                    + ", since it needs a lease: make that call before or after the chain");
        }
        require(
                link.options.equals(options),
                "a chain's calls take no step keys, and share the deadline and wait limit that are set on the chain");
        require(!sideBySide || !link.kind.waits(), "a call that waits cannot run side by side with others");
        link.collected = true;
        chain.add(link);
        kind = link.kind.waits() && kind != Kind.WAIT ? link.kind : kind;
        refusal = refusal == null ? link.failure : refusal;
    }

    /** The calls that this adds run at once, when those before them have succeeded. */
    public void addSideBySide(Runnable calls) {
        boolean inside = sideBySide;
        int first = chain.count();
        sideBySide = true;
        try {
            calls.run();
        } finally {
            sideBySide = inside;
            for (int i = first; i < chain.count() - 1; i++) {
                chain.setBesideNext(i, true);
            }
        }
    }

    /** Once all the calls have succeeded, the request ends as {@code result} does. */
    public <T> Request<T> build(CompletableFuture<T> result) {
        Objects.requireNonNull(result, "a chain must return a future, such as that of its last call");
        require(chain.count() > 0, "a chain needs at least one call");
        ended = true;
        boolean hasCallsSideBySide = false;
        for (int i = 0; i < chain.count(); i++) {
            chain.link(i).collected = false;
            hasCallsSideBySide |= chain.isBesideNext(i);
        }
        Request<T> request = new ChainRequest<>(owner, options, kind, chain, result);
        request.failure = refusal == null ? sizeRefusal() : refusal;
        if (request.failure == null && hasCallsSideBySide) {
            keepEachObjectsOrder();
        }
        return request;
    }

    /** Reads of an object stay in order with its changes, and so do changes whose order matters. */
    private void keepEachObjectsOrder() {
        Set<String> read = new HashSet<>();
        Map<String, Set<ChangeScope>> changed = new HashMap<>();
        for (int i = 0; i < chain.count(); i++) {
            String object = chain.operation(i).object;
            boolean changes = isChange(i);
            boolean reads = !changes || mayBeEither(i);
            ChangeScope scope = chain.operation(i).scope;
            Set<ChangeScope> earlier = changed.getOrDefault(object, Set.of());
            boolean clashes = (reads && !earlier.isEmpty())
                    || (changes && (read.contains(object) || earlier.stream().anyMatch(scope::mustFollow)));
            if (i > 0 && (!chain.isBesideNext(i - 1) || clashes)) {
                chain.setBesideNext(i - 1, false);
                read.clear();
                changed.clear();
            }
            if (reads) {
                read.add(object);
            }
            if (changes) {
                changed.computeIfAbsent(object, any -> new HashSet<>()).add(scope);
            }
        }
    }

    /** A deployed method that is called by name counts as both a read and a change. */
    private boolean mayBeEither(int index) {
        return chain.link(index).kind == Kind.DEPLOYED;
    }

    private boolean isChange(int index) {
        return chain.link(index).kind != Kind.READ && chain.operation(index).effect != MethodEffect.READ;
    }

    /** The code that was making the calls threw, so none is sent. */
    public void abandon(Throwable cause) {
        ended = true;
        for (int i = 0; i < chain.count(); i++) {
            chain.link(i).failWithdrawn(cause);
        }
    }

    private @Nullable DidNotHappenException sizeRefusal() {
        long bytes = chain.size() + (long) chain.count() * (Call.HEADER_BYTES + clientNameBytes);
        if (chain.count() <= Limits.MAX_CHAIN_CALLS && bytes <= Limits.MAX_PAYLOAD_BYTES) {
            return null;
        }
        return new DidNotHappenException(
                Status.TOO_LARGE,
                "a chain of " + chain.count() + " calls and " + bytes + " bytes is over the limit of "
                        + Limits.MAX_CHAIN_CALLS + " calls or " + Limits.MAX_PAYLOAD_BYTES + " bytes");
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalStateException(message);
        }
    }
}
