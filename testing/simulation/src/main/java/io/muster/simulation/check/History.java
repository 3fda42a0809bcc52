package io.muster.simulation.check;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.simulation.kernel.Nanos;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.Model;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What clients sent and got back, in the order it happened, and the check of that against the promises. Each object
 * must be linearizable (P1, P2, P4, P5), which makes them so together. Attempts that share an identity count as one
 * call and must agree (P3). A namespace must end at one instant for all its objects, and a chain's calls must take
 * effect in order.
 */
public final class History {
    public final ChainedCalls chainedCalls = new ChainedCalls();
    public final Receives receives = new Receives(this::nextInstant);
    public final Confirms confirms = new Confirms(this::nextInstant);

    private final Map<Long, Namespace> namespaces = new TreeMap<>();

    /** For each attempt that is under way, all the attempts at its call. */
    private final IdentityHashMap<Exchange, List<Exchange>> unanswered = new IdentityHashMap<>();

    /** The time at each instant. Empty for a real cluster, whose instants are nanoseconds. */
    private final List<Long> millisByInstant = new ArrayList<>();

    /** When each caller last sent a confirm to each queue. */
    private final Map<List<String>, Long> lastConfirms = new HashMap<>();

    private final ClusterTime time;
    private final boolean hasFrames;

    private record Span(long from, long to) {}

    private record SeenShortage(String object, String cause, Shortage shortage) {}

    private static final class Namespace {
        /** By identity. */
        final Map<Object, List<Exchange>> calls = new LinkedHashMap<>();

        /** When each was first seen. */
        final Map<SeenShortage, Span> shortages = new LinkedHashMap<>();

        final Chains chains = new Chains();

        boolean isSeenGone;
        long dropAsked = Exchange.NEVER;
        long dropConfirmed = Exchange.NEVER;
    }

    public History(ClusterTime time) {
        this(time, true);
    }

    History(ClusterTime time, boolean hasFrames) {
        this.time = time;
        this.hasFrames = hasFrames;
    }

    /** The history of a record from a real cluster. At a tie a sending comes before an answer, which assumes the least. */
    public static History of(List<Exchange> record) {
        History history = new History(new ClusterTime(() -> 0), false);
        for (Exchange exchange : record) {
            history.attemptsAt(0, exchange).add(exchange.during(exchange.sent(), exchange.answered() + 1));
            ModelRequest request = exchange.request();
            if (request.isContribution()
                    && exchange.ended(Status.FULL)) { // No replica is watched, so the answer is the witness.
                Span span = new Span(exchange.sent(), exchange.answered() + 1);
                Stream.of(
                                new Shortage.Refusal(request.number(1), request.number(2)),
                                new Shortage.Forgetting(highestRoundBy(exchange, record) + 1))
                        .map(shortage -> new SeenShortage(request.name(), exchange.toString(), shortage))
                        .forEach(seen -> history.namespace(0).shortages.put(seen, span));
            }
        }
        return history;
    }

    /** A refusal shows no shortage for the rounds that began after its answer. */
    private static long highestRoundBy(Exchange refused, List<Exchange> record) {
        return record.stream()
                .filter(other -> other.sent() <= refused.answered())
                .map(Exchange::request)
                .filter(request -> request.isContribution()
                        && request.name().equals(refused.request().name()))
                .mapToLong(request -> request.number(2))
                .max()
                .orElseThrow();
    }

    /** The identity is a named client's name and number or step, or null for a call that nobody can make again. */
    public Exchange sent(String caller, long namespace, @Nullable String identity, ModelRequest request) {
        Exchange attempt = Exchange.unanswered(caller, identity, request, nextInstant());
        List<Exchange> attempts = attemptsAt(namespace, attempt);
        attempts.add(attempt);
        unanswered.put(attempt, attempts);
        if (request.type().equals("queue")
                && request.method().equals("put")
                && !request.arguments().isEmpty()) {
            confirms.putByCaller(attempt);
        }
        return attempt;
    }

    /** An attempt that is never answered has an unknown outcome. */
    public void answered(Exchange attempt, ModelResult result) {
        List<Exchange> attempts = unanswered.remove(attempt);
        if (attempts == null) {
            throw new Violation("answered again, with " + result + ": " + attempt);
        }
        int place = attempts.lastIndexOf(attempt);
        long now = nextInstant();
        Consumer<ModelResult> recorder = known -> attempts.set(place, attempt.answeredAt(now, known));
        if (attempt.request().isTake()) {
            confirms.answered(attempt, result, recorder);
        } else {
            recorder.accept(result);
        }
    }

    /** Takes each frame that a client sends. A taker that dies can have removed an item only if it sent a confirm. */
    public void sentFrame(String caller, byte[] frame) {
        chainedCalls.sent(caller, frame);
        ByteReader in = new ByteReader(frame, Integer.BYTES, frame.length - Integer.BYTES);
        if (in.u8() == Frames.CALL) {
            in.varint(); // The request id.
            CallView call = new CallView().wrap(frame, in.position(), in.remaining());
            receives.sent(caller, call);
            if (call.method().toString().equals("confirm")) {
                sentConfirm(caller, call.name().toString());
            }
        }
    }

    void sentConfirm(String caller, String queue) {
        lastConfirms.put(List.of(caller, queue), nextInstant());
    }

    private long nextInstant() {
        millisByInstant.add(time.millis());
        return millisByInstant.size();
    }

    private long millisTaken(Exchange attempt) {
        if (millisByInstant.isEmpty()) {
            return (attempt.answered() - attempt.sent()) / Nanos.MILLISECOND;
        }
        long end = attempt.answered() == Exchange.NEVER
                ? time.millis()
                : millisByInstant.get((int) attempt.answered() - 1);
        return end - millisByInstant.get((int) attempt.sent() - 1);
    }

    /** A real cluster's clocks are not known, so there it is the sending. */
    private long lastInstantWithinLimit(Exchange wait) {
        if (millisByInstant.isEmpty()) {
            return wait.sent();
        }
        int instant = (int) wait.sent();
        long limit = millisByInstant.get(instant - 1) + wait.request().waitLimitMillis() - LeaseLedger.ROUNDING_MILLIS;
        while (instant + 1 < wait.answered() && millisByInstant.get(instant) < limit) {
            instant++;
        }
        return instant;
    }

    private boolean hasSentConfirm(Exchange take) {
        return lastConfirms.getOrDefault(List.of(take.caller(), take.request().name()), 0L) > take.sent();
    }

    private List<Exchange> attemptsAt(long namespace, Exchange attempt) {
        Map<Object, List<Exchange>> calls = namespace(namespace).calls;
        Object identity = attempt.identity();
        return calls.computeIfAbsent(identity != null ? identity : calls.size(), _ -> new ArrayList<>());
    }

    /** The calls with these identities are a chain, in stages that each run side by side. Their order is checked if their
     * beginnings are reported. */
    public void chained(long namespace, List<List<String>> stages) {
        namespace(namespace).chains.add(stages);
    }

    /** A replica is about to apply the call, which it or another may have done before. */
    public void began(long namespace, String identity) {
        // Calls that a dropped namespace refuses use no numbers, so they cannot be told apart.
        if (!namespace(namespace).isSeenGone) {
            namespace(namespace).chains.began(identity, nextInstant());
        }
    }

    /** From now on the namespace may end: somebody asked for that, or gave it a time to live. */
    public void dropAsked(long generation) {
        Namespace namespace = namespace(generation);
        namespace.dropAsked = Math.min(namespace.dropAsked, nextInstant());
    }

    public void seenGone(long generation) {
        namespace(generation).isSeenGone = true;
    }

    public void dropConfirmed(long generation) {
        Namespace namespace = namespace(generation);
        namespace.dropConfirmed = Math.min(namespace.dropConfirmed, nextInstant());
    }

    /** Every replica reports it, and so does every replay. The cause tells the logged calls apart. */
    public void ranShort(long namespace, String allreduce, String cause, Shortage shortage) {
        long now = nextInstant();
        namespace(namespace).shortages.putIfAbsent(new SeenShortage(allreduce, cause, shortage), new Span(now, now));
    }

    public List<ModelRequest> looksAtEveryObject(long namespace) {
        return namespace(namespace).calls.values().stream()
                .map(attempts -> attempts.getFirst().request())
                .map(request -> ModelRequest.lookAt(request.type(), request.name()))
                .distinct()
                .toList();
    }

    private Namespace namespace(long generation) {
        return namespaces.computeIfAbsent(generation, _ -> new Namespace());
    }

    /** Throws a {@link Violation} unless the history keeps every promise. */
    public void check() {
        confirms.check();
        namespaces.values().forEach(this::check);
    }

    private void check(Namespace namespace) {
        long end = latestEnd(namespace);
        Map<String, List<Exchange>> byObject = new TreeMap<>();
        for (var attempts : namespace.calls.entrySet()) {
            Attempts.findDisagreement(attempts.getValue()).ifPresent(breach -> {
                throw new Violation(breach);
            });
            Exchange call = namespace.chains.narrow(attempts.getKey(), Attempts.asOneCall(attempts.getValue()));
            if (call != null && call.sent() < end) {
                byObject.computeIfAbsent(call.request().name(), _ -> new ArrayList<>())
                        .add(call.endingBy(end));
            } else if (call != null && !call.isUnknown()) {
                throw new Violation("ran although its namespace was gone by " + end + ": " + call);
            }
        }
        namespace.shortages.forEach((seen, span) -> effectOf(seen, namespace)
                .ifPresent(effect -> byObject.computeIfAbsent(seen.object, _ -> new ArrayList<>())
                        .add(Exchange.unanswered("a replica", null, effect, span.from)
                                .during(span.from, span.to))));
        byObject.values().forEach(calls -> checkObject(calls, namespace));
    }

    private void checkObject(List<Exchange> calls, Namespace namespace) {
        ModelRequest first = calls.getFirst().request();
        List<List<Exchange>> takes = namespace.calls.values().stream()
                .filter(attempts -> attempts.getFirst().request().isTake()
                        && attempts.getFirst().request().name().equals(first.name()))
                .toList();
        var wire = new Takes.Wire(hasFrames, receives.at(first.name()), this::hasSentConfirm, confirms::hasPutBack);
        Linearizability.check(
                Model.of(first.type()),
                first.type().equals("queue")
                        ? new Takes(
                                        calls,
                                        takes,
                                        take -> time.mostRepeats(millisTaken(take), LeaseLedger.TERM_MILLIS),
                                        this::lastInstantWithinLimit,
                                        wire)
                                .inSteps()
                        : calls);
    }

    /** A refusal counts only if that party was told so, or does not know what became of its contribution. */
    private static Optional<ModelRequest> effectOf(SeenShortage seen, Namespace namespace) {
        Stream<List<Exchange>> contributions = namespace.calls.values().stream()
                .filter(attempts -> attempts.getFirst().request().isContribution()
                        && attempts.getFirst().request().name().equals(seen.object));
        return switch (seen.shortage) {
            case Shortage.Forgetting(long belowRound) ->
                contributions.findAny().map(_ -> ModelRequest.of("allreduce", seen.object, "forget", belowRound));
            case Shortage.Refusal(long party, long round) ->
                contributions
                        .filter(History::mayHaveBeenRefused)
                        .map(attempts -> attempts.getFirst().request())
                        .filter(request -> request.arguments().subList(1, 3).equals(List.of(party, round)))
                        .findAny()
                        .map(ModelRequest::noticeOfRefusal);
        };
    }

    private static boolean mayHaveBeenRefused(List<Exchange> attempts) {
        Exchange call = Attempts.asOneCall(attempts);
        return attempts.getLast().ended(Status.FULL) || (call != null && call.isUnknown());
    }

    /** The last instant at which the namespace can have ended. If any instant explains the history, this one does. */
    private static long latestEnd(Namespace namespace) {
        long end = namespace.dropConfirmed;
        for (List<Exchange> attempts : namespace.calls.values()) {
            for (Exchange attempt : attempts) {
                if (attempt.result().saysNamespaceIsGone()) {
                    if (attempt.answered() < namespace.dropAsked) {
                        throw new Violation("nobody had dropped the namespace: " + attempt);
                    }
                    end = Math.min(end, attempt.answered());
                }
            }
        }
        return end;
    }
}
