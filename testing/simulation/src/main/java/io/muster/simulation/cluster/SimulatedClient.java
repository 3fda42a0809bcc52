package io.muster.simulation.cluster;

import io.muster.client.ChainBrokenException;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Link;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.simulation.check.Confirms;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.check.History;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Nanos;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A process that uses the real client library. What it sends and gets back goes into the cluster's history. */
public final class SimulatedClient {
    /** Longer than any run. */
    public static final Duration PATIENT = Duration.ofHours(1);

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final SimulatedProcess process;
    private final Muster muster;
    private final long namespace;
    private final List<ClientSocket> sockets = new ArrayList<>(1);
    private @Nullable ClientSocket socket;
    private int unanswered;
    private boolean leavesWills;
    private long wakesAt = Long.MIN_VALUE;
    private final Map<String, BarrierDoubts> barriers = new HashMap<>();
    private final List<MusterException> reported = new ArrayList<>();
    private Consumer<byte[]> afterSending = _ -> {};

    SimulatedClient(Cluster cluster, String label, Muster.Builder builder, @Nullable Namespace namespace) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.newDice();
        this.process = new SimulatedProcess(world, label, 0);
        this.namespace = namespace == null ? CallHeader.DEFAULT_NAMESPACE : namespace.generation();
        this.muster = (namespace == null ? builder : builder.namespace(namespace)).build(new Surroundings());
    }

    public SimulatedProcess process() {
        return process;
    }

    public Muster muster() {
        return muster;
    }

    /** Without this, it is like a client of release 0.6.0, or one that is short of sockets. */
    public SimulatedClient leavingWills() {
        leavesWills = true;
        return this;
    }

    /** The connection that the library opened last. */
    public @Nullable ClientSocket socket() {
        return socket;
    }

    public List<ClientSocket> openSockets() {
        return sockets.stream().filter(one -> !one.isClosed()).toList();
    }

    public boolean awaitsAnswers() {
        return process.isAlive() && unanswered > 0;
    }

    /** A simulated {@code close} cannot block, so it reports what it would have thrown. */
    public List<MusterException> thrownByClose() {
        return List.copyOf(reported);
    }

    /** A client that is still closing has asked to be woken by its time limit. */
    public boolean hasNothingPlanned() {
        return process.isRunning() && wakesAt < process.nanoTime();
    }

    /** Comes after the client's work. What it has taken for callers who had given up must reach the queue or the closer. */
    public void checkThatItLosesNoItem() {
        Confirms confirms = cluster.history().confirms;
        BooleanSupplier isSettled =
                () -> !process.isAlive() || confirms.owedBy(process.toString()).isEmpty();
        if (isSettled.getAsBoolean() || world.runUntil(isSettled, Nanos.MINUTE)) {
            return;
        }
        muster.close();
        if (!world.runUntil(isSettled, Nanos.MINUTE)) {
            throw new Violation(
                    process + " lost the items of takes that were given up: " + confirms.owedBy(process.toString()));
        }
    }

    /** The watcher is called from inside the library with each frame, so it may only schedule what it wants to do. */
    public void afterSending(Consumer<byte[]> watcher) {
        afterSending = watcher;
    }

    /** Dies as a process does: its connection closes after what it had written. */
    public void kill() {
        process.kill();
        openSockets().forEach(ClientSocket::close);
    }

    /** Calls as a client with a generated id does: a read is not recorded. */
    public Answer call(ModelRequest request) {
        return call(request, muster, null);
    }

    /**
     * Calls through a view of this client.
     *
     * @param identity for a named client, what all its runs call this step of their program
     */
    public Answer call(ModelRequest request, Muster view, @Nullable String identity) {
        world.note(process, request);
        Exchange attempt = cluster.history().sent(process.toString(), namespace, identity, request);
        Answer answer = new Answer(attempt);
        CompletableFuture<?> call = identity == null && request.type().equals("barrier")
                ? barriers.computeIfAbsent(
                                request.name(),
                                _ -> new BarrierDoubts(
                                        () -> world.count(process, "wait refused at a barrier in doubt")))
                        .follow(request, () -> submit(request, view, false))
                : submit(request, view, identity != null);
        follow(call, request.isNamedArrival()).then(result -> {
            world.note(process, world.isTracing() ? request + " -> " + result : "");
            cluster.history().answered(attempt, result);
            answer.give(result);
        });
        return answer;
    }

    /**
     * Makes a named client's calls as a chain, whose value is the list of theirs. The calls of each stage run side by side.
     * Its waits must share one limit.
     */
    public Answer chain(List<List<ModelRequest>> stages, Muster view, List<String> identities) {
        List<ModelRequest> requests = stages.stream().flatMap(List::stream).toList();
        world.count(process, "chain sent");
        world.note(process, requests);
        History history = cluster.history();
        history.chainedCalls.made(process.toString(), namespace, identities);
        List<Exchange> attempts = IntStream.range(0, requests.size())
                .mapToObj(i -> history.sent(process.toString(), namespace, identities.get(i), requests.get(i)))
                .toList();
        Muster limited = requests.stream()
                .filter(ModelRequest::isWait)
                .findFirst()
                .map(wait -> limit(view, wait))
                .orElse(view);
        List<CompletableFuture<@Nullable Object>> links = new ArrayList<>();
        CompletableFuture<?> chain = limited.chainAsync(next -> {
            for (List<ModelRequest> stage : stages) {
                Runnable calls = () -> stage.forEach(request -> links.add(submit(request, next, true)));
                if (stage.size() > 1) {
                    next.sideBySide(calls);
                } else {
                    calls.run();
                }
            }
            return links.getLast()
                    .thenApply(_ -> links.stream().map(CompletableFuture::join).toList());
        });
        Answer answer = new Answer(requests);
        follow(chain).then(result -> {
            List<ModelResult> results = resultsOf(stages, links, result);
            for (int i = 0; i < links.size(); i++) {
                history.answered(attempts.get(i), results.get(i));
            }
            if (results.stream().anyMatch(ModelResult::isOk) && !result.isOk()) {
                world.count(
                        process,
                        chain.exceptionNow() instanceof ChainBrokenException
                                ? "chain broken"
                                : "chain given up half-way");
            }
            answer.give(result);
        });
        return answer;
    }

    /** If several calls of one stage fail, the chain's failure tells how only one of them did. */
    private List<ModelResult> resultsOf(
            List<List<ModelRequest>> stages, List<CompletableFuture<@Nullable Object>> links, ModelResult ending) {
        List<ModelResult> results = new ArrayList<>();
        boolean failedEarlier = false;
        for (List<ModelRequest> stage : stages) {
            var calls = links.subList(results.size(), results.size() + stage.size());
            long failed = calls.stream()
                    .filter(CompletableFuture::isCompletedExceptionally)
                    .count();
            ModelResult failure = failed == 1 && !failedEarlier ? ending : afterFailure(ending);
            for (int i = 0; i < stage.size(); i++) {
                // Of all calls, only a contribution can fail and yet have an effect: it may have failed its round.
                boolean inDoubt =
                        failed > 1 && !failedEarlier && stage.get(i).method().equals("contribute");
                var call = calls.get(i);
                results.add(
                        !call.isCompletedExceptionally()
                                ? ModelResult.ok(call.resultNow())
                                : inDoubt ? ModelResult.NO_ANSWER : failure);
            }
            failedEarlier |= failed > 0;
            if (failed > 0 && failed < stage.size()) {
                world.count(process, "call failed beside one that succeeded");
            }
        }
        return results;
    }

    /** What is known of a chain's calls after the one that failed. */
    private static ModelResult afterFailure(ModelResult failure) {
        Status status = failure.status();
        return status.outcome() == Status.Outcome.UNKNOWN ? failure : ModelResult.error(Status.NOT_SENT);
    }

    private static Muster limit(Muster view, ModelRequest wait) {
        return wait.hasWaitLimit() ? view.withWaitLimit(Duration.ofMillis(wait.waitLimitMillis())) : view;
    }

    /** Makes a call that is no part of the history. */
    public static CompletableFuture<@Nullable Object> submit(ModelRequest request, Muster view, boolean named) {
        Object[] arguments =
                request.arguments().stream().map(ModelResult::encodable).toArray();
        if (request.isWait()) {
            return limit(view, request).awaitAsync(request.type(), request.name(), request.method(), arguments);
        }
        return request.isRead() && !named
                ? view.unrecorded().readAsync(request.type(), request.name(), request.method(), arguments)
                : view.callAsync(request.type(), request.name(), request.method(), arguments);
    }

    /** Follows a call that is no part of the history. */
    public Answer follow(CompletableFuture<?> future) {
        return follow(future, false);
    }

    private Answer follow(CompletableFuture<?> future, boolean namedArrival) {
        Answer answer = new Answer(process.toString());
        unanswered++;
        // A future swallows what its callbacks throw, so the work is done in an event of its own.
        future.whenComplete((value, failure) -> process.after(0, () -> {
            unanswered--;
            answer.give(failure == null ? ModelResult.ok(value) : resultOf(failure, namedArrival));
        }));
        return answer;
    }

    private ModelResult resultOf(Throwable failure, boolean namedArrival) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof MusterException error)) {
            throw new Violation(process + " got an exception that the client does not document", failure);
        }
        world.note(process, error);
        boolean unknown = error instanceof OutcomeUnknownException;
        world.tally().count("answer " + error.status() + (unknown ? " (unknown)" : ""));
        if (error.status() == Status.NO_NAMESPACE) {
            cluster.history().seenGone(namespace);
        }
        return ModelResult.of(error, namedArrival);
    }

    @Override
    public String toString() {
        return process.toString();
    }

    private final class Surroundings implements Environment {
        private final List<String> firstAddresses;
        private final KnownAddresses known;
        private final boolean isSpare;

        Surroundings() {
            this(cluster.memberAddresses(), new KnownAddresses(cluster), false);
        }

        private Surroundings(List<String> firstAddresses, KnownAddresses known, boolean isSpare) {
            this.firstAddresses = firstAddresses;
            this.known = known;
            this.isSpare = isSpare;
        }

        /** A spare connection that has nothing planned says nothing of whether its client has closed. */
        @Override
        public Environment another() {
            return new Surroundings(firstAddresses, known, true);
        }

        @Override
        public boolean leavesWills() {
            return leavesWills;
        }

        @Override
        public long nanoTime() {
            return process.nanoTime();
        }

        @Override
        public long wallClockMillis() {
            return process.nanoTime() / Nanos.MILLISECOND;
        }

        @Override
        public int nonce() {
            return dice.nextInt();
        }

        @Override
        public RandomGenerator random() {
            return dice;
        }

        @Override
        public Link open(String address, Link.Listener listener) {
            world.note(process, "connects to " + address);
            socket = new ClientSocket(
                    cluster, process, resolve(address), listener, frame -> afterSending.accept(frame), known::read);
            sockets.removeIf(ClientSocket::isClosed);
            sockets.add(socket);
            return socket;
        }

        /** The manual says that a client which sleeps while all nodes change needs a name that is kept current. */
        private Machine resolve(String address) {
            if (address.equals(Cluster.DNS_NAME)) {
                world.count(process, "client dialed the cluster's name");
            } else if (known.isStranded(socket == null ? firstAddresses : socket.addressesWhenClosed())
                    && !cluster.machineAt(address).isMember()) {
                world.count(process, "stranded client led to a member");
            } else {
                return cluster.machineAt(address);
            }
            return dice.pick(cluster.members());
        }

        @Override
        public void report(MusterException failure) {
            world.note(process, failure);
            reported.add(failure);
            if (failure instanceof OutcomeUnknownException unknown
                    && !unknown.items().isEmpty()) {
                // After the answers to its takes, which reach the history in events of their own.
                process.after(1, () -> cluster.history().confirms.gaveCloser(process.toString(), unknown.items()));
            }
        }

        @Override
        public void runAfter(long nanos, Runnable action) {
            process.after(nanos, action);
        }

        @Override
        public void wakeAt(long nanos, Runnable tick) {
            if (!isSpare) {
                wakesAt = nanos;
            }
            process.after(nanos - process.nanoTime(), tick);
        }
    }
}
