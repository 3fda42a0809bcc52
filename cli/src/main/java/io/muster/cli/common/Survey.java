package io.muster.cli.common;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.node.status.NodeStatus;
import io.muster.placement.directory.Joining;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import io.muster.server.net.BlankNodes;
import io.muster.state.core.Slots;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks every node of a cluster how it is, all at once. It needs neither the directory nor any majority. */
public final class Survey {
    public static final Duration USUAL_TIMEOUT = Duration.ofSeconds(2);

    /** The first answer also pays for loading a cold JVM's classes and setting up TLS, which is not a node's fault. */
    private static final int FIRST_ANSWER_TIMEOUTS = 4;

    private final List<String> seeds;
    private final Supplier<Muster.Builder> clients;
    private final Duration timeout;
    private final Map<String, String> failures = new ConcurrentHashMap<>();
    private final Map<String, String> clustersByAddress = new ConcurrentSkipListMap<>();
    private final Set<String> refusals = new ConcurrentSkipListSet<>();
    private final Set<String> blankAddresses = ConcurrentHashMap.newKeySet();
    private volatile @Nullable MusterException denial;

    /** A node that takes longer than {@code timeout} counts as down. */
    public Survey(List<String> seeds, Supplier<Muster.Builder> clients, Duration timeout) {
        this.seeds = seeds;
        this.clients = clients;
        this.timeout = timeout;
    }

    /** Throws {@link CommandFailure} if none of the given nodes answers, or they are not all of one cluster. */
    public ClusterView take() {
        ClusterView view = takeOfAnyCluster();
        List<String> given = seeds.stream().flatMap(this::addressesBehind).toList();
        List<String> strangers = strangersTo(view.map(), given::contains);
        if (!strangers.isEmpty()) {
            throw CommandFailure.refused("the addresses lead to two clusters: one is "
                    + view.map().clusterId() + ", and " + strangers.getFirst());
        }
        return view;
    }

    /** Of the cluster that answers first. Throws {@link CommandFailure} if none does. */
    public ClusterView takeOfAnyCluster() {
        return tryTake()
                .orElseThrow(() -> CommandFailure.noAnswer(seeds.stream()
                        .map(seed -> seed + " (" + failures.get(seed) + ")")
                        .collect(Collectors.joining(
                                ", ",
                                "no node answers at ",
                                ". Name a running one with --cluster, or see `muster local start`."))));
    }

    public Optional<ClusterView> tryTake() {
        return firstMap().map(first -> {
            Map<Integer, NodeStatus> statuses = new ConcurrentSkipListMap<>();
            askMembers(first, first.members(), statuses);
            ClusterMap newest = newestMap(new ClusterView(first, statuses, Set.of()));

            askMembers(
                    newest,
                    newest.members().stream()
                            .filter(member -> !member.address().equals(first.addressOf(member.id())))
                            .toList(),
                    statuses);
            Set<Integer> blank = newest.members().stream()
                    .filter(member -> member.equals(newest.memberAt(member.address())))
                    .filter(member -> blankAddresses.contains(member.address()) && !statuses.containsKey(member.id()))
                    .map(Member::id)
                    .collect(Collectors.toSet());
            return new ClusterView(newest, statuses, blank);
        });
    }

    /** Why nodes that run count as down: they have another version, or credentials that do not fit ours. */
    public Set<String> refusals() {
        return refusals;
    }

    /** A line for each address, given or in the map, at which a node of another cluster answers. */
    public List<String> strangersTo(ClusterMap map) {
        return strangersTo(map, _ -> true);
    }

    private List<String> strangersTo(ClusterMap map, Predicate<String> matters) {
        Set<String> members = map.members().stream().map(Member::address).collect(Collectors.toSet());
        inParallel(
                seeds,
                seed -> inParallel(
                        addressesBehind(seed)
                                .filter(address -> !members.contains(address))
                                .toList(),
                        address -> read(address, Operation.NODE_TYPE, "status", timeout)));
        return clustersByAddress.entrySet().stream()
                .filter(found ->
                        matters.test(found.getKey()) && !found.getValue().equals(map.clusterId()))
                .map(found -> found.getKey() + " belongs to another cluster, " + found.getValue())
                .toList();
    }

    /** A client would take whichever answered first. */
    private Stream<String> addressesBehind(String seed) {
        List<InetSocketAddress> places = Address.parse(seed).lookUp(timeout).join();
        return places.size() < 2
                ? Stream.of(seed)
                : places.stream().map(place -> Address.of(place).toString());
    }

    private static <T> void inParallel(List<T> items, Consumer<T> action) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            items.forEach(item -> threads.execute(() -> action.accept(item)));
        }
    }

    /** A client that talks to this node and no other. */
    public Muster clientOf(String address) {
        return clientOf(address, timeout);
    }

    private Muster clientOf(String address, Duration deadline) {
        return clients.get().addresses(address).pinned().deadline(deadline).build();
    }

    /** Throws if the only answers were refusals of our credentials or version, as no wait would mend that. */
    private Optional<ClusterMap> firstMap() {
        Muster.Builder _ = clients.get(); // Unreadable credentials are reported here, and not lost on another thread.
        denial = null;
        clustersByAddress.clear();
        blankAddresses.clear();
        CompletableFuture<Optional<ClusterMap>> first = new CompletableFuture<>();
        CompletableFuture<?>[] all = seeds.stream()
                .map(seed -> CompletableFuture.runAsync(
                        () -> mapAt(seed, Operation.NODE_TYPE, timeout.multipliedBy(FIRST_ANSWER_TIMEOUTS))
                                .ifPresent(map -> first.complete(Optional.of(map))),
                        Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(first, CompletableFuture.allOf(all)).join();
        MusterException refusal = denial;
        if (!first.isDone() && refusal != null) {
            throw refusal;
        }
        return first.getNow(Optional.empty());
    }

    /** Only the directory's own map is sure to show a join or a drain that has just been acknowledged. */
    private ClusterMap newestMap(ClusterView view) {
        ClusterMap known = view.map();
        return Optional.ofNullable(known.addressOf(view.health().primaryOf(Slots.DIRECTORY)))
                .flatMap(primary -> mapAt(primary, SystemTypes.CLUSTER, timeout))
                .or(() -> view.statuses().values().stream()
                        .filter(status -> status.mapVersion() > known.version())
                        .max(Comparator.comparingLong(NodeStatus::mapVersion))
                        .map(status -> known.addressOf(status.node()))
                        .flatMap(address -> mapAt(address, Operation.NODE_TYPE, timeout)))
                .orElse(known);
    }

    private void askMembers(ClusterMap map, List<Member> members, Map<Integer, NodeStatus> statuses) {
        inParallel(
                members,
                member -> read(member.address(), Operation.NODE_TYPE, "status", timeout)
                        .filter(answer -> answer.clusterId().equals(map.clusterId()))
                        .map(answer -> NodeStatus.decode(answer.bytes()))
                        .filter(status -> status.node() == member.id())
                        .ifPresent(status -> statuses.put(member.id(), status)));
    }

    private Optional<ClusterMap> mapAt(String address, String type, Duration limit) {
        return read(address, type, "map", limit).map(answer -> ClusterMap.decode(answer.bytes()));
    }

    private record Answer(String clusterId, byte[] bytes) {}

    private Optional<Answer> read(String address, String type, String method, Duration limit) {
        try (Muster node = clientOf(address, limit)) {
            probe(Address.parse(address), limit);
            byte[] bytes = (byte[]) node.read(type, Joining.NAME, method);
            String clusterId = node.clusterId().orElseThrow();
            clustersByAddress.put(address, clusterId);
            return bytes == null ? Optional.empty() : Optional.of(new Answer(clusterId, bytes));
        } catch (MusterException e) {
            if (BlankNodes.caused(e)) {
                blankAddresses.add(address);
            }
            if (e.status() == Status.NO_NAMESPACE) {
                denial = e; // The name lists two clusters.
            }
            if (e.status() == Status.DENIED || e.status() == Status.MALFORMED) {
                denial = e;
                if (type.equals(Operation.NODE_TYPE)) { // A worker is always refused the directory's own map.
                    refusals.add(String.valueOf(e.getMessage()));
                }
            }
            failures.put(address, String.valueOf(e.getMessage()));
            return Optional.empty();
        } catch (IOException e) {
            failures.put(address, String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    /** Throws unless one of the host's addresses accepts, since a client would keep trying until its deadline. */
    private static void probe(Address address, Duration limit) throws IOException {
        List<Callable<Boolean>> attempts = address.lookUp(limit).join().stream()
                .<Callable<Boolean>>map(place -> () -> {
                    try (Socket socket = new Socket()) {
                        socket.connect(place, Math.clamp(limit.toMillis(), 1, Integer.MAX_VALUE));
                        return true;
                    }
                })
                .toList();
        if (attempts.isEmpty()) {
            throw new UnknownHostException("unknown host");
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            threads.invokeAny(attempts);
        } catch (ExecutionException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }
}
