package io.muster.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An item keeps its place, and counts, until it is confirmed. A taker gets the oldest that is free. The history gives the
 * model each take in its steps, with the item that it got.
 *
 * @param strays the requests whose grants nobody saw. Each explains why one item is passed over.
 * @param inHand the items that were confirmed for callers who had given up
 * @param servedUpTo a request that was logged at this instant or later has had an item, so no earlier one still waits
 */
record QueueModel(
        List<Item> items,
        long strays,
        List<Item> inHand,
        long servedUpTo,
        @Override List<Integer> waiters) implements Model {
    static final QueueModel EMPTY = new QueueModel(List.of(), 0, List.of(), 0, List.of());

    private static final long FREE = -1;
    private static final long HELD_BY_A_STRAY = -2;

    record Item(Object value, long holder) {
        boolean mayBeFree() {
            return holder < 0;
        }
    }

    /** A stray request, or an item that is put back, may arrive after a delete. */
    @Override
    public Model apply(int call, ModelRequest request, Answers answers) {
        if ((strays == 0 && inHand.isEmpty() && servedUpTo == 0)
                || !request.method().equals("delete")) {
            return Model.super.apply(call, request, answers);
        }
        new QueueModel(items, 0, List.of(), 0, waiters).apply(call, request, answers);
        return new QueueModel(List.of(), strays, inHand, 0, List.of());
    }

    @Override
    public Model run(int call, ModelRequest request, Answers answers) {
        if (request.method().equals("size")) {
            answers.ok(call, items.size());
            return this;
        }
        if (request.method().equals("put")) {
            answers.ok(call, items.size() + 1);
            return new QueueModel(
                    Copies.with(items, new Item(request.argument(0), FREE)), strays, inHand, servedUpTo, waiters);
        }
        QueueModel next = step(request);
        if (next != null && request.method().equals("park")) {
            return new QueueModel(next.items, next.strays, inHand, servedUpTo, Copies.with(waiters, call));
        }
        answers.expect(call, _ -> next != null);
        return next == null ? this : next;
    }

    /** Null if the step cannot come now. */
    private @Nullable QueueModel step(ModelRequest request) {
        return switch (request.method()) {
            case "stray" -> new QueueModel(items, strays + request.number(0), inHand, servedUpTo, waiters);
            case "find-none" -> passOver(items.size(), request.number(0));
            case "park" -> {
                boolean holdsGrant = request.number(1) == 1 && items.stream().anyMatch(Item::mayBeFree);
                yield holdsGrant ? this : passOver(items.size(), request.number(0));
            }
            case "see" -> {
                int place = firstFree(request.argument(0)::equals);
                yield place < 0 ? null : passOver(place, request.number(1));
            }
            case "receive" -> receiveInTurn(request);
            case "confirm" -> confirm(request.number(0));
            case "take-unseen" -> {
                List<?> takenByOthers = (List<?>) request.argument(1);
                QueueModel holding =
                        receive(request.number(0), value -> !takenByOthers.contains(value), Long.MAX_VALUE);
                yield holding == null ? null : holding.confirm(request.number(0));
            }
            case "take-in-hand" -> takeInHand(new Item(request.argument(1), request.number(0)));
            case "put-back" -> putBack(new Item(request.argument(1), request.number(0)));
            default -> throw Model.notModelled(request);
        };
    }

    /** TAKER ITEM UNEXPIRED_STRAYS, and the instants between which the request was logged. */
    private @Nullable QueueModel receiveInTurn(ModelRequest request) {
        QueueModel next = receive(request.number(0), request.argument(1)::equals, request.number(2));
        return (next == null || request.number(4) < servedUpTo)
                ? null
                : new QueueModel(next.items, next.strays, inHand, Math.max(servedUpTo, request.number(3)), waiters);
    }

    private @Nullable QueueModel receive(long taker, Predicate<Object> wanted, long unexpiredStrays) {
        int place = firstFree(wanted);
        QueueModel reached = place < 0 ? null : passOver(place, unexpiredStrays);
        if (reached == null) {
            return null;
        }
        List<Item> next = new ArrayList<>(reached.items);
        next.set(place, new Item(items.get(place).value, taker));
        return new QueueModel(next, reached.strays, inHand, servedUpTo, waiters);
    }

    private @Nullable QueueModel confirm(long taker) {
        List<Item> rest = items.stream().filter(item -> item.holder != taker).toList();
        return rest.size() == items.size() ? null : new QueueModel(rest, strays, inHand, servedUpTo, waiters);
    }

    private @Nullable QueueModel takeInHand(Item item) {
        QueueModel holding = receive(item.holder, item.value::equals, Long.MAX_VALUE);
        return holding == null
                ? null
                : new QueueModel(
                        Copies.without(holding.items, item),
                        holding.strays,
                        Copies.with(inHand, item),
                        servedUpTo,
                        waiters);
    }

    private @Nullable QueueModel putBack(Item item) {
        return inHand.contains(item)
                ? new QueueModel(
                        Copies.with(items, new Item(item.value, FREE)),
                        strays,
                        Copies.without(inHand, item),
                        servedUpTo,
                        waiters)
                : null;
    }

    private @Nullable QueueModel passOver(int count, long unexpiredStrays) {
        if (items.stream().limit(count).filter(Item::mayBeFree).count() > unexpiredStrays) {
            return null;
        }
        List<Item> next = new ArrayList<>(items);
        long straysLeft = strays;
        for (int place = 0; place < count; place++) {
            if (items.get(place).holder == FREE) {
                next.set(place, new Item(items.get(place).value, HELD_BY_A_STRAY));
                straysLeft--;
            }
        }
        return straysLeft < 0 ? null : new QueueModel(next, straysLeft, inHand, servedUpTo, waiters);
    }

    private int firstFree(Predicate<Object> wanted) {
        return IntStream.range(0, items.size())
                .filter(place -> items.get(place).mayBeFree() && wanted.test(items.get(place).value))
                .findFirst()
                .orElse(-1);
    }
}
