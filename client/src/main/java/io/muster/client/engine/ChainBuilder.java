package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.client.engine.Request.Kind;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects a chain's requests, on one thread, and makes of them the one request that the engine gets. */
public final class ChainBuilder {
    private final Request.Owner owner;
    private final int clientNameBytes;
    private final CallOptions options;
    private final List<Request<?>> links = new ArrayList<>(4);
    private final BitSet besideNext = new BitSet();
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
        EncodedOperation operation = link.payload.current();
        require(
                !operation.isSystem && link.kind.canBeChained() && link.options.recordsReads(),
                "only recorded calls to objects can be in a chain");
        if (operation.effect.beginsLease() || operation.effect.actsOnLease()) {
            throw new IllegalStateException("a chain cannot hold " + operation
                    + ", since it needs a lease: make that call before or after the chain");
        }
        require(
                link.options.equals(options),
                "a chain's calls take no step keys, and share the deadline and wait limit that are set on the chain");
        require(!sideBySide || !link.kind.waits(), "a call that waits cannot run side by side with others");
        link.collected = true;
        links.add(link);
    }

    /** The calls that this adds run at once, when those before them have succeeded. */
    public void addSideBySide(Runnable calls) {
        boolean inside = sideBySide;
        int first = links.size();
        sideBySide = true;
        try {
            calls.run();
        } finally {
            sideBySide = inside;
            besideNext.set(first, Math.max(first, links.size() - 1));
        }
    }

    /** Once all the calls have succeeded, the request ends as {@code result} does. */
    public <T> Request<T> build(CompletableFuture<T> result) {
        Objects.requireNonNull(result, "a chain must return a future, such as that of its last call");
        require(!links.isEmpty(), "a chain needs at least one call");
        ended = true;
        Kind kind = Kind.CHANGE;
        EncodedOperation[] operations = new EncodedOperation[links.size()];
        RuntimeException refusal = null;
        for (int i = 0; i < operations.length; i++) {
            Request<?> link = links.get(i);
            link.collected = false;
            operations[i] = link.payload.current();
            kind = link.kind.waits() && kind != Kind.WAIT ? link.kind : kind;
            refusal = refusal == null ? link.failure : refusal;
        }
        if (refusal == null && hasReadSideBySide()) {
            keepReadsApartFromChanges();
        }
        Chain chain = new Chain(operations, besideNext);
        Request<T> request = new ChainRequest<>(owner, options, kind, links, chain, result);
        request.failure = refusal == null
                ? sizeRefusal(chain.bytes() + (long) chain.length() * (Call.HEADER_BYTES + clientNameBytes))
                : refusal;
        return request;
    }

    private boolean hasReadSideBySide() {
        for (int i = besideNext.nextSetBit(0); i >= 0; i = besideNext.nextSetBit(i + 1)) {
            if (!isChange(links.get(i)) || !isChange(links.get(i + 1))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isChange(Request<?> link) {
        return link.kind != Kind.READ && link.payload.current().effect != MethodEffect.READ;
    }

    /** Reads of an object stay in order with its changes. */
    private void keepReadsApartFromChanges() {
        Map<String, Boolean> isChanged = new HashMap<>();
        for (int i = 0; i < links.size(); i++) {
            String object = links.get(i).payload.current().object;
            boolean changes = isChange(links.get(i));
            if (i > 0 && (!besideNext.get(i - 1) || isChanged.getOrDefault(object, changes) != changes)) {
                besideNext.clear(i - 1);
                isChanged.clear();
            }
            isChanged.put(object, changes);
        }
    }

    /** The code that was making the calls threw, so none is sent. */
    public void abandon(Throwable cause) {
        ended = true;
        links.forEach(link -> link.failWithdrawn(cause));
    }

    private @Nullable DidNotHappenException sizeRefusal(long bytes) {
        if (links.size() <= Limits.MAX_CHAIN_CALLS && bytes <= Limits.MAX_PAYLOAD_BYTES) {
            return null;
        }
        return new DidNotHappenException(
                Status.TOO_LARGE,
                "a chain of " + links.size() + " calls and " + bytes + " bytes is over the limit of "
                        + Limits.MAX_CHAIN_CALLS + " calls or " + Limits.MAX_PAYLOAD_BYTES + " bytes");
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalStateException(message);
        }
    }
}
