package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The furthest points that other nodes' disks are known to have reached, kept on this disk. A peer has one watermark,
 * and more only while third parties have told of epochs that it has yet to answer for.
 */
final class PeerWatermarks {
    private static final int KEY = -102;
    private static final int SERVED_KEY = -110;
    private static final int TRUSTED_IN_KEY = -113;
    private static final long PROGRESS_SAVE_MILLIS = 1000;

    private final Store store;
    private final Map<Integer, List<Watermark>> byNode;
    private final Map<Integer, Long> trustedIn = new TreeMap<>();
    private final Map<Integer, Epoch> lastToServe = new TreeMap<>();
    private long savedTicket;
    private long nextProgressSaveAt;
    private boolean hasUnsavedProgress;

    PeerWatermarks(Store store, Store.Contents contents) {
        this.store = store;
        byNode = savedIn(contents.records());
        for (var in = new ByteReader(contents.records().getOrDefault(TRUSTED_IN_KEY, new byte[0])); in.hasMore(); ) {
            trustedIn.put(in.natural(), in.varint());
        }
        for (var in = new ByteReader(contents.records().getOrDefault(SERVED_KEY, new byte[0])); in.hasMore(); ) {
            lastToServe.put(in.natural(), Epoch.read(in));
        }
    }

    static Map<Integer, List<Watermark>> savedIn(Map<Integer, byte[]> records) {
        Map<Integer, List<Watermark>> saved = new TreeMap<>();
        for (var in = new ByteReader(records.getOrDefault(KEY, new byte[0])); in.hasMore(); ) {
            saved.put(in.natural(), in.list(Watermark::read));
        }
        return saved;
    }

    List<Watermark> of(int node) {
        return byNode.getOrDefault(node, List.of());
    }

    /** How far the node got in the last run that is known to have served, if any is. */
    List<Watermark> ofRunThatServed(int node) {
        Epoch served = lastToServe.get(node);
        if (served == null) {
            return List.of();
        }
        return List.of(of(node).stream()
                .filter(known -> known.epoch().equals(served))
                .findAny()
                .orElse(new Watermark(served, 0)));
    }

    void keepOnlyRunsThatServed() {
        byNode.replaceAll((node, _) -> ofRunThatServed(node));
        save();
    }

    /** See {@link LocalEpoch#trustedIn}. It is never past the last watermark, which stands in for those before it. */
    long trustedIn(int node) {
        long last = of(node).stream()
                .mapToLong(known -> known.epoch().number())
                .max()
                .orElse(0);
        return Math.min(last, trustedIn.getOrDefault(node, 0L));
    }

    void onTrusted(int node, long epoch) {
        if (epoch > trustedIn.getOrDefault(node, 0L)) {
            trustedIn.put(node, epoch);
            ByteWriter out = new ByteWriter();
            trustedIn.forEach((peer, number) -> out.varint(peer).varint(number));
            store.saveRecord(TRUSTED_IN_KEY, out.toArray());
        }
    }

    void dropThoseBeforeTrust(int node) {
        long epoch = trustedIn(node);
        List<Watermark> kept =
                of(node).stream().filter(known -> !known.isBefore(epoch)).toList();
        if (kept.size() < of(node).size()) {
            byNode.put(node, kept);
            save();
        }
    }

    void onServed(int node, Epoch epoch) {
        if (!epoch.equals(lastToServe.put(node, epoch))) {
            save();
        }
    }

    boolean lacksRunThatServed(int node, DiskHistory history) {
        Epoch served = lastToServe.get(node);
        return served != null && !history.covers(new Watermark(served, 0));
    }

    /** The node's present epoch answers for all earlier ones. Returns the store's ticket for that being durable. */
    long replace(int node, DiskHistory history) {
        Epoch epoch = history.current();
        if (lacksRunThatServed(node, history)) {
            lastToServe.remove(node);
        }
        List<Watermark> same =
                of(node).stream().filter(known -> known.epoch().equals(epoch)).toList();
        if (same.isEmpty() || same.size() < of(node).size()) {
            byNode.put(node, same.isEmpty() ? List.of(new Watermark(epoch, 0)) : same);
            save();
        }
        return savedTicket;
    }

    /** A new epoch is written at once, ahead of whatever relies on it. Progress within one can wait. */
    void add(int node, Watermark watermark) {
        List<Watermark> all = new ArrayList<>(of(node));
        if (all.stream().noneMatch(known -> known.reaches(watermark))) {
            boolean isProgress = all.removeIf(watermark::reaches);
            all.add(watermark);
            byNode.put(node, all);
            hasUnsavedProgress = true;
            if (!isProgress) {
                save();
            }
        }
    }

    /** Saving is progress too, so idle nodes would keep each other writing if they saved for a peer's sake alone. */
    void saveProgressIfDue(long now, IntPredicate isGoneForGood) {
        boolean hasWrittenSince = store.written() > savedTicket + 2; // Each flush adds up to two records of the epoch.
        if (hasUnsavedProgress && hasWrittenSince && now >= nextProgressSaveAt) {
            nextProgressSaveAt = now + PROGRESS_SAVE_MILLIS;
            byNode.keySet().removeIf(isGoneForGood::test);
            lastToServe.keySet().removeIf(isGoneForGood::test);
            trustedIn.keySet().removeIf(isGoneForGood::test);
            save();
        }
    }

    private void save() {
        ByteWriter out = new ByteWriter();
        byNode.forEach((node, watermarks) -> Watermark.writeAll(out.varint(node), watermarks));
        store.saveRecord(KEY, out.toArray());
        ByteWriter served = new ByteWriter();
        lastToServe.forEach((node, epoch) -> epoch.write(served.varint(node)));
        store.saveRecord(SERVED_KEY, served.toArray());
        savedTicket = store.written();
        hasUnsavedProgress = false;
    }
}
