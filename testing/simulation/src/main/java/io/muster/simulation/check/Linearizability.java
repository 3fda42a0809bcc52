package io.muster.simulation.check;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import io.muster.protocol.Status;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.Answers;
import io.muster.simulation.model.Model;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of one object's calls that its model accepts and that agrees with real time: Wing and Gong's
 * search with Lowe's memory of dead ends. A blocking call takes two steps, both before its answer: it begins to wait,
 * and later another call wakes it or it withdraws. A call of unknown outcome may take its steps at any time after it
 * was sent, or never.
 *
 * <p>Such calls would multiply the orders, so they are placed as late and as sparingly as possible, and equal ones in the
 * order they were sent. That only leaves out orders: one that is found has passed every step.
 */
final class Linearizability {
    /** A search that gets this far fails, so that an undecided history is never taken for a good one. */
    private static final int MAX_POSITIONS = 2_000_000;

    /**
     * One way to search. Calls mostly take effect in the order of their answers, and otherwise of their sending.
     *
     * @param promptly whether a call of unknown outcome that has an end, such as a refusal, is tried only until then
     * @param eagerly whether what a replica was seen to do is tried first, however many such steps come in a row
     * @param detourLimit how many calls of unknown outcome may be placed in a row; few are almost always enough
     */
    private record Strategy(
            ToLongFunction<Exchange> likelyAt, boolean promptly, boolean eagerly, int detourLimit, int maxPositions) {
        Strategy(ToLongFunction<Exchange> likelyAt, boolean promptly, int detourLimit, int maxPositions) {
            this(likelyAt, promptly, false, detourLimit, maxPositions);
        }

        boolean placesFirst(Exchange call) {
            return eagerly && call.isUnknown() && call.sent() == call.answered();
        }
    }

    private static final ToLongFunction<Exchange> BY_ANSWER = Exchange::answered;

    private static final List<Strategy> STRATEGIES = List.of(
            new Strategy(BY_ANSWER, false, 2, MAX_POSITIONS / 100),
            new Strategy(Exchange::sent, true, 2, MAX_POSITIONS / 100),
            new Strategy(BY_ANSWER, true, true, 2, MAX_POSITIONS / 100),
            new Strategy(Linearizability::chainsBySending, true, 2, MAX_POSITIONS / 20),
            new Strategy(BY_ANSWER, true, 2, MAX_POSITIONS / 4),
            new Strategy(BY_ANSWER, true, 4, MAX_POSITIONS / 4),
            new Strategy(BY_ANSWER, false, 2, MAX_POSITIONS),
            new Strategy(BY_ANSWER, false, 4, MAX_POSITIONS),
            new Strategy(BY_ANSWER, false, Integer.MAX_VALUE, MAX_POSITIONS));

    /** By the time of their answers, so the first that has not ended bounds what can happen next. */
    private final List<Exchange> calls;

    /** For each answered call, those from it on that were sent before its answer, the reads first. */
    private final List<int[]> overlapping = new ArrayList<>();

    /** For a call of unknown outcome, the last one sent before it that no model can tell from it. */
    private final Map<Integer, Integer> earlierTwins = new HashMap<>();

    private record Position(Model state, BitSet begun, BitSet ended) {
        int firstOpen() {
            return ended.nextClearBit(0);
        }
    }

    /** Steps of calls of unknown outcome that answer no other call, and where they lead. */
    private record Detour(List<Integer> steps, Position end) {}

    private Linearizability(List<Exchange> history) {
        calls = history.stream()
                .<Exchange>mapMulti((call, kept) -> {
                    ModelRequest request = call.isUnknown() ? call.request().lastingEffect() : call.request();
                    if (request != null) {
                        kept.accept(call.asking(request));
                    }
                })
                .sorted(comparing(Exchange::isUnknown).thenComparingLong(Exchange::answered))
                .toList();
        Queue<Integer> unsent =
                new PriorityQueue<>(comparingLong(call -> calls.get(call).sent()));
        IntStream.range(0, calls.size()).forEach(unsent::add);
        Set<Integer> open =
                new TreeSet<>(comparingInt(call -> calls.get(call).request().isRead() ? call - calls.size() : call));
        for (int i = 0; i < calls.size() && !calls.get(i).isUnknown(); i++) {
            long answered = calls.get(i).answered();
            while (!unsent.isEmpty() && calls.get(unsent.element()).sent() < answered) {
                open.add(unsent.remove());
            }
            overlapping.add(open.stream().mapToInt(Integer::intValue).toArray());
            open.remove(i);
        }
        Map<ModelRequest, Integer> latest = new HashMap<>();
        IntStream.range(overlapping.size(), calls.size())
                .filter(call -> calls.get(call).answered() == Exchange.NEVER)
                .boxed()
                .sorted(comparingLong(call -> calls.get(call).sent()))
                .forEach(call -> {
                    ModelRequest request = calls.get(call).request();
                    Integer twin = latest.put(request.hasWaitLimit() ? request.withWaitLimit(0) : request, call);
                    if (twin != null) {
                        earlierTwins.put(call, twin);
                    }
                });
    }

    /** Throws a {@link Violation} that shows the calls around the first answer that no order explains. */
    static void check(Model initial, List<Exchange> history) {
        new Linearizability(history).decide(new Position(initial, new BitSet(), new BitSet()));
    }

    private void decide(Position start) {
        Position furthest = start;
        for (Strategy strategy : STRATEGIES) {
            Search search = new Search(start, strategy);
            if (search.findsOrder()) {
                return;
            }
            if (search.isExhaustive) {
                throw new Violation(explain(search.furthest, "not linearizable"));
            }
            furthest = search.furthest.firstOpen() > furthest.firstOpen() ? search.furthest : furthest;
        }
        throw new Violation(explain(furthest, "linearizability is undecided"));
    }

    private final class Search {
        final Strategy strategy;
        final List<int[]> movesByFirstOpen;
        final List<BitSet> overdueByFirstOpen = new ArrayList<>();
        final Visited visited = new Visited();
        final Deque<Fork> path = new ArrayDeque<>();
        Position furthest;
        boolean isExhaustive;
        int positions;

        Search(Position start, Strategy strategy) {
            this.strategy = strategy;
            movesByFirstOpen =
                    overlapping.stream().map(moves -> inOrder(moves, strategy)).toList();
            isExhaustive = !strategy.promptly;
            long latestSent = Long.MIN_VALUE;
            for (int firstOpen = 0; firstOpen <= overlapping.size(); firstOpen++) {
                BitSet overdue = new BitSet();
                for (int call = overlapping.size(); strategy.promptly && call < calls.size(); call++) {
                    overdue.set(call, calls.get(call).answered() < latestSent);
                }
                overdueByFirstOpen.add(overdue);
                if (firstOpen < overlapping.size()) {
                    latestSent = Math.max(latestSent, calls.get(firstOpen).sent());
                }
            }
            furthest = start;
            path.add(new Fork(start));
        }

        boolean findsOrder() {
            while (!path.isEmpty() && positions < strategy.maxPositions) {
                Fork fork = path.getLast();
                if (fork.position.firstOpen() >= overlapping.size()) {
                    return true;
                }
                if (fork.position.firstOpen() > furthest.firstOpen()) {
                    furthest = fork.position;
                }
                if (fork.detours.isEmpty()) {
                    path.removeLast();
                } else {
                    tryNextMove(fork);
                }
            }
            isExhaustive &= path.isEmpty();
            return false;
        }

        private BitSet overdueAt(Position position) {
            return overdueByFirstOpen.get(Math.min(position.firstOpen(), overlapping.size()));
        }

        /** It no longer matters which of them were used. */
        private Position withoutOverdue(Position position) {
            BitSet overdue = overdueAt(position);
            return overdue.isEmpty()
                    ? position
                    : new Position(position.state, without(position.begun, overdue), without(position.ended, overdue));
        }

        private void tryNextMove(Fork fork) {
            int[] moves = movesByFirstOpen.get(fork.position.firstOpen());
            if (fork.tried == moves.length) {
                fork.detours.remove();
                fork.tried = 0;
                return;
            }
            Detour detour = fork.detours.element();
            int call = moves[fork.tried++];
            Position next = overdueAt(fork.position).get(call) ? null : step(detour.end, call);
            if (next == null) {
                return;
            }
            if (calls.get(call).isUnknown()
                    && !strategy.placesFirst(calls.get(call))
                    && answered(next).equals(answered(detour.end))) {
                if (detour.steps.size() == strategy.detourLimit) {
                    isExhaustive = false;
                } else if (fork.detourEnds.add(next)) {
                    positions++;
                    fork.detours.add(new Detour(plus(detour.steps, call), next));
                }
                return;
            }
            if (detour.steps.isEmpty() && calls.get(call).request().isRead()) {
                fork.detours.clear(); // A read that fits here changes nothing, so putting it off can't help.
            }
            if (!canPutOffPart(fork.position, detour, call, next) && visited.add(withoutOverdue(next))) {
                positions++;
                path.addLast(new Fork(next));
            }
        }
    }

    /** A chain's calls are answered together, but each counts as sent when it reached a replica. */
    private static long chainsBySending(Exchange call) {
        return call.identity() == null ? call.answered() : call.sent();
    }

    /** After those that the strategy places first come the reads, and calls of unknown outcome are last. */
    private int[] inOrder(int[] moves, Strategy strategy) {
        Comparator<Exchange> order = comparing((Exchange call) -> !strategy.placesFirst(call))
                .thenComparing(call -> !call.request().isRead())
                .thenComparing(Exchange::isUnknown)
                .thenComparingLong(strategy.likelyAt);
        return IntStream.of(moves)
                .boxed()
                .sorted(comparing(calls::get, order))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** A position on the current path, with the detours from it, the shortest first, and the next move to try. */
    private final class Fork {
        final Position position;
        final Queue<Detour> detours = new ArrayDeque<>(1);
        final Visited detourEnds = new Visited();
        int tried;

        Fork(Position position) {
            this.position = position;
            detours.add(new Detour(List.of(), position));
        }
    }

    /** A position offers nothing new if it has merely used up more calls of unknown outcome than an earlier one. */
    private final class Visited {
        private final Map<Position, List<BitSet>> endedSets = new HashMap<>();

        boolean add(Position position) {
            BitSet waiting = without(position.begun, position.ended);
            List<BitSet> earlier = endedSets.computeIfAbsent(
                    new Position(position.state, waiting, answered(position)), _ -> new ArrayList<>(1));
            return earlier.stream()
                            .noneMatch(ended -> without(ended, position.ended).isEmpty())
                    && earlier.add(position.ended);
        }
    }

    /** Whether one of the detour's steps could as well come after the call, and still answer no other. */
    private boolean canPutOffPart(Position from, Detour detour, int call, Position outcome) {
        for (int i = 0; i < detour.steps.size(); i++) {
            List<Integer> steps = plus(detour.steps, call);
            int putOff = steps.remove(i);
            Position position = from;
            for (int j = 0; j < steps.size() && position != null; j++) {
                position = step(position, steps.get(j));
            }
            if (position != null
                    && answered(position).equals(answered(outcome))
                    && outcome.equals(step(position, putOff))) {
                return true;
            }
        }
        return false;
    }

    /** The calls of known outcome that have ended. */
    private BitSet answered(Position position) {
        return position.ended.get(0, overlapping.size());
    }

    private static BitSet without(BitSet all, BitSet some) {
        BitSet rest = (BitSet) all.clone();
        rest.andNot(some);
        return rest;
    }

    private static List<Integer> plus(List<Integer> steps, int call) {
        List<Integer> longer = new ArrayList<>(steps);
        longer.add(call);
        return longer;
    }

    /** The position after the call's next step, or null if it has none or the step contradicts an answer. */
    private @Nullable Position step(Position from, int index) {
        Exchange call = calls.get(index);
        boolean waiting = from.begun.get(index);
        if (from.ended.get(index) || (waiting && !call.request().hasWaitLimit())) {
            return null;
        }
        Integer twin = earlierTwins.get(index);
        if (twin != null && !from.begun.get(twin)) {
            return null;
        }
        Comparison answers = new Comparison((BitSet) from.ended.clone());
        Model state;
        if (waiting) {
            answers.fail(index, Status.WAIT_LIMIT);
            state = from.state.withdraw(index);
        } else {
            state = from.state.apply(index, call.request(), answers);
        }
        if (!answers.agree || (call.isUnknown() && state.equals(from.state))) {
            return null;
        }
        BitSet begun = (BitSet) from.begun.clone();
        begun.set(index);
        return new Position(state, begun, answers.ended);
    }

    /** Holds the model's answers against those that callers got. */
    private final class Comparison implements Answers {
        final BitSet ended;
        boolean agree = true;

        Comparison(BitSet ended) {
            this.ended = ended;
        }

        @Override
        public void expect(int call, Predicate<ModelResult> acceptable) {
            Exchange observed = calls.get(call);
            agree &= observed.isUnknown() || acceptable.test(observed.result());
            ended.set(call);
        }
    }

    private String explain(Position furthest, String verdict) {
        int stuck = furthest.firstOpen();
        String nearby = IntStream.concat(
                        IntStream.range(Math.max(0, stuck - 5), stuck), IntStream.of(overlapping.get(stuck)))
                .mapToObj(call -> (furthest.begun.get(call) ? "\n  placed " : "\n  open   ") + calls.get(call))
                .collect(joining());
        return verdict + ": nothing explains " + calls.get(stuck) + "\n  state  " + furthest.state + nearby;
    }
}
