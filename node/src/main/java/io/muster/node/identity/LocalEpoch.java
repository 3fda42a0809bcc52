package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** This folder's history, on its disk. Peers are told only what is durable, or a power loss would look like an old copy. */
final class LocalEpoch {
    private static final int HISTORY_KEY = -100;
    private static final int WRITES_KEY = -101;
    private static final int FIRST_EPOCH_KEY = -105;
    private static final int TRUSTED_IN_KEY = -112;
    private static final int PAST_EPOCHS_KEPT = 8;

    private final Store store;
    private final RandomGenerator random;
    private final LongArrayFIFOQueue unsyncedCounts = new LongArrayFIFOQueue();
    private DiskHistory history;
    private long firstEpoch;
    private long trustedIn;
    private long begunAtTicket;
    private long countedWrites;
    private long durableWrites;

    LocalEpoch(Store store, Store.Contents contents, RandomGenerator random) {
        this.store = store;
        this.random = random;
        DiskHistory before = savedIn(contents.records());
        if (before == null || !contents.records().containsKey(WRITES_KEY)) {
            history = DiskHistory.startingAt(Epoch.after(0, random));
        } else {
            history = before.followedBy(Epoch.after(before.current().number(), random), writesIn(contents.records()));
        }
        firstEpoch = pastEpochIn(contents.records(), FIRST_EPOCH_KEY);
        trustedIn = pastEpochIn(contents.records(), TRUSTED_IN_KEY);
        begin();
    }

    /** A start-over is several records, so a damaged folder can name an epoch that its history has not reached. */
    private long pastEpochIn(Map<Integer, byte[]> records, int key) {
        long number = numberIn(records, key);
        if (number < epoch().number()) {
            return number;
        }
        store.saveRecord(key, new ByteWriter().varint(0).toArray());
        return 0;
    }

    /** Null for a folder that has had no epoch. */
    static @Nullable DiskHistory savedIn(Map<Integer, byte[]> records) {
        byte[] saved = records.get(HISTORY_KEY);
        return saved == null ? null : DiskHistory.read(new ByteReader(saved));
    }

    /** How far the folder got in its last epoch. */
    static long writesIn(Map<Integer, byte[]> records) {
        return numberIn(records, WRITES_KEY);
    }

    private static long numberIn(Map<Integer, byte[]> records, int key) {
        byte[] saved = records.get(key);
        return saved == null ? 0 : new ByteReader(saved).varint();
    }

    DiskHistory history() {
        return history;
    }

    Epoch epoch() {
        return history.current();
    }

    /** Where the folder last started over, or 0. */
    long firstEpoch() {
        return firstEpoch;
    }

    /**
     * The number of the last epoch in which the folder was trusted, or 0. Whatever it lacks of lower-numbered epochs, no group
     * has lost by that.
     */
    long trustedIn() {
        return trustedIn;
    }

    boolean isTrustedInThisEpoch() {
        return trustedIn == epoch().number();
    }

    void onTrusted() {
        trustedIn = epoch().number();
        store.saveRecord(TRUSTED_IN_KEY, new ByteWriter().varint(trustedIn).toArray());
    }

    boolean isDurable() {
        return store.synced() >= begunAtTicket;
    }

    long durableWrites() {
        while (!unsyncedCounts.isEmpty() && unsyncedCounts.firstLong() <= store.synced()) {
            durableWrites = unsyncedCounts.dequeueLong();
        }
        return durableWrites;
    }

    /** Comes before a flush, so that the count shares a sync with the writes that it counts. */
    void countWrites() {
        if (store.written() != countedWrites) {
            countedWrites = store.written() + 1;
            store.saveRecord(
                    WRITES_KEY, new ByteWriter(Long.BYTES).varint(countedWrites).toArray());
            durableWrites();
            unsyncedCounts.enqueue(countedWrites);
        }
    }

    /** Begins a history that claims nothing, and is numbered above this. Every replica must be lost by now. */
    void startOverAbove(long number) {
        history = DiskHistory.startingAt(Epoch.after(Math.max(number, epoch().number()), random));
        firstEpoch = epoch().number();
        store.saveRecord(FIRST_EPOCH_KEY, new ByteWriter().varint(firstEpoch).toArray());
        begin();
    }

    /** Goes on with this history, in an epoch that is numbered above this. */
    void continueAbove(long number) {
        history = history.followedBy(Epoch.after(number, random), countedWrites);
        begin();
    }

    /** Only for a folder that its peers have checked: an old copy must not shed the epochs that give it away. */
    void trim() {
        if (history.past().size() > PAST_EPOCHS_KEPT) {
            history = history.trimmedTo(PAST_EPOCHS_KEPT);
            saveHistory();
        }
    }

    private void begin() {
        saveHistory();
        countWrites();
        begunAtTicket = store.written();
    }

    private void saveHistory() {
        store.saveRecord(HISTORY_KEY, history.write(new ByteWriter()).toArray());
    }
}
