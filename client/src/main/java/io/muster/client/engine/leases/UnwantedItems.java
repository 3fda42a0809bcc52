package io.muster.client.engine.leases;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Operations;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The items whose takers gave up after their confirms had been sent. Each goes back to its queue, or to whoever closes. */
public final class UnwantedItems {
    private static final int MOST_KEPT = 1 << 16;

    private final Calls calls;
    private final Set<Item> items = new LinkedHashSet<>(0);

    /** What one take got. */
    private static final class Item {
        final String queue;
        final List<Object> values;

        /** Null while the client is still trying. */
        @Nullable
        String problem;

        Item(String queue, List<Object> values) {
            this.queue = queue;
            this.values = values;
        }
    }

    public UnwantedItems(Calls calls) {
        this.calls = calls;
    }

    void requireRoom() {
        if (items.size() >= MOST_KEPT) {
            throw new DidNotHappenException(
                    Status.FULL,
                    "the client holds " + items.size() + " items that it could not put back: close it to get them");
        }
    }

    /** Takes over the confirm, which is under way. */
    void putBackAfter(Call confirm, List<Object> values) {
        Item item = new Item(confirm.body.current().object, values);
        items.add(item);
        confirm.listener = (result, now) -> {
            if (result.isOk()) {
                Call put = Call.generated(
                        Operations.of(
                                LeaseCalls.QUEUE, item.queue, values.size() == 1 ? "put" : "put-all", values.toArray()),
                        (answer, then) -> ended(item, answer.isOk(), answer));
                put.outlastsClose = true;
                calls.add(put);
            } else {
                ended(item, result.showsNoEffect(), result);
            }
        };
    }

    public boolean isPuttingBack() {
        return items.stream().anyMatch(item -> item.problem == null);
    }

    /** What the closer must be told, once nothing more will be sent. */
    public @Nullable MusterException failure(String whyUnanswered) {
        if (items.isEmpty()) {
            return null;
        }
        Item first = items.iterator().next();
        return new OutcomeUnknownException(
                Status.NO_ANSWER,
                "the client is closed, but may have failed to put back items that it took for callers who had given up. "
                        + "The error holds them (queue '" + first.queue + "': "
                        + Objects.requireNonNullElse(first.problem, whyUnanswered) + ")",
                items.stream().flatMap(item -> item.values.stream()).toList());
    }

    private void ended(Item item, boolean isInQueue, Result result) {
        item.problem = result.message();
        if (isInQueue || result.isNamespaceGone()) {
            items.remove(item);
        }
    }
}
