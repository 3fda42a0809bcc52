package io.muster.cli.backup;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.client.Muster;
import io.muster.placement.map.ClusterHealth;
import io.muster.protocol.Operation;
import io.muster.server.monitor.Ranges;
import io.muster.state.core.Slots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * One attempt at a backup. Every group is paused, has its snapshot opened, and goes on only when all are paused. So the
 * snapshots all stand for one instant, however long they then take to fetch.
 */
final class Backup implements AutoCloseable {
    private static final Duration PAUSE_DEADLINE = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(5);

    /** The groups were paused for no longer than {@code pause}, and {@code instant} lies within that. The addresses are of the nodes that were up. */
    record Taken(Instant instant, Duration pause, long objects, List<String> addresses) {}

    private final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private final Muster muster;
    private final ClusterView view;
    private final ClusterHealth health;
    private final Supplier<Muster.Builder> clients;
    private final Map<String, Muster> nodes = new HashMap<>();
    private final Map<Integer, Muster> sources = new HashMap<>();

    Backup(Muster muster, ClusterView view, Supplier<Muster.Builder> clients) {
        this.muster = muster;
        this.view = view;
        this.clients = clients;
        health = view.health();
    }

    int format() {
        return view.map().clusterVersion();
    }

    long mapVersion() {
        return view.map().version();
    }

    Taken writeTo(Path file) throws IOException {
        Ranges ranges = new Ranges(muster.withDeadline(PAUSE_DEADLINE));
        // All that can be slow comes before the pause: finding the groups, connecting, and a first
        // trip through each log.
        List<Ranges.Answer> groups = new Ranges(muster).read(0, Slots.DIRECTORY + 1, "types");
        groups.forEach(group -> sources.put(group.start(), connectToPrimary(group.start())));
        ranges.change(groups, "resume", -id); // Not its own id, or a late copy could end the pause.
        try (BackupFile.Writer writer = new BackupFile.Writer(
                file, new Label(muster.clusterId().orElseThrow(), String.valueOf(id)), format())) {
            Instant began = Instant.now();
            Instant instant = freeze(ranges, groups);
            Duration pause = Duration.between(began, Instant.now());
            fetchAll(writer);
            return new Taken(
                    instant,
                    pause,
                    writer.finish().objects(),
                    view.addressesOf(List.copyOf(view.statuses().keySet())));
        }
    }

    private Muster connectToPrimary(int group) {
        int primary = health.primaryOf(group);
        String address = primary < 0 ? null : view.map().addressOf(primary);
        if (address == null) {
            throw CommandFailure.noAnswer("group " + group + " has no primary");
        }
        return nodes.computeIfAbsent(
                address,
                _ -> clients.get()
                        .addresses(address)
                        .pinned()
                        .deadline(Duration.ofSeconds(5))
                        .connect());
    }

    private Instant freeze(Ranges ranges, List<Ranges.Answer> groups) {
        Instant instant;
        List<Ranges.Answer> resumed;
        try {
            List<CompletableFuture<Void>> opened =
                    groups.stream().map(group -> pauseAndOpen(ranges, group)).toList();
            CompletableFuture.allOf(opened.toArray(CompletableFuture<?>[]::new)).join();
            instant = Instant.now();
        } finally {
            resumed = ranges.change(groups, "resume", id);
        }
        if (!resumed.stream().allMatch(group -> group.is("held"))) {
            throw CommandFailure.noAnswer("a group's pause ran out before all were paused");
        }
        return instant;
    }

    private CompletableFuture<Void> pauseAndOpen(Ranges ranges, Ranges.Answer group) {
        Muster source = Objects.requireNonNull(sources.get(group.start())).withDeadline(PAUSE_DEADLINE);
        return ranges.changeAsync(group.start(), group.end(), "pause", id)
                .thenCompose(_ -> source.readAsync(Operation.NODE_TYPE, "node", "backup-open", group.start(), id))
                .thenAccept(end -> {
                    if (!Objects.equals(end, (long) group.end())) {
                        throw CommandFailure.noAnswer("group " + group.start() + " has split");
                    }
                });
    }

    private void fetchAll(BackupFile.Writer writer) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            sources.entrySet().stream()
                    .map(source -> CompletableFuture.runAsync(
                            () -> fetch(source.getValue(), source.getKey(), writer), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void fetch(Muster node, int group, BackupFile.Writer writer) {
        long taken = 0;
        try {
            while (node.read(Operation.NODE_TYPE, "node", "backup-fetch", group, id, taken) instanceof List<?> slices) {
                for (Object slice : slices) {
                    writer.write(group, (byte[]) slice);
                    taken++;
                }
                if (slices.isEmpty()) {
                    Thread.sleep(POLL);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw CommandFailure.noAnswer("interrupted");
        }
    }

    @Override
    public void close() {
        nodes.values().forEach(Muster::close);
    }
}
