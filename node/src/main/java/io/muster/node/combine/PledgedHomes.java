package io.muster.node.combine;

import io.muster.node.wire.Pledge;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The homes that owe a group piles of one fleet's round. A finished pile waits until none of them can add to its target, so
 * the log gets one total. That costs nothing, as nobody is released before the last home's totals are logged.
 */
final class PledgedHomes {
    /** By then every home has ended its hold, unless it has died. */
    private static final long MOST_PATIENCE_MILLIS = TimeUnit.NANOSECONDS.toMillis(Cohort.MOST_HELD_WITH_BULK_NANOS);

    private final Consumer<OfferedPile> onDue;
    private final IntSet homes = new IntOpenHashSet();
    private final Int2ObjectMap<List<OfferedPile>> waitingByTarget = new Int2ObjectLinkedOpenHashMap<>();

    private long patienceMillis = MOST_PATIENCE_MILLIS;
    private long heardAt;

    PledgedHomes(Consumer<OfferedPile> onDue) {
        this.onDue = onDue;
    }

    /** A smaller total costs the log less than its members do, which are better recorded while other homes still work. */
    static boolean isWorthAWait(long pileBytes, long bulkBytes) {
        return pileBytes >= bulkBytes / 4;
    }

    boolean isEmpty() {
        return homes.isEmpty();
    }

    void onPledge(int home, Pledge pledge, long now) {
        if (pledge.isKept()) {
            homes.remove(home);
            heardAt = now;
            patienceMillis = pledge.patienceMillis();
            waitingByTarget.values().removeIf(this::tryPassOn);
        } else {
            homes.add(home);
        }
    }

    void add(OfferedPile pile, long now) {
        heardAt = now;
        patienceMillis = waitingByTarget.isEmpty() ? MOST_PATIENCE_MILLIS : patienceMillis;
        List<OfferedPile> ofTarget = waitingByTarget.computeIfAbsent(pile.notice.targetHash(), _ -> new ArrayList<>());
        ofTarget.add(pile);
        if (tryPassOn(ofTarget)) {
            waitingByTarget.remove(pile.notice.targetHash());
        }
    }

    /** The target's piles wait no longer. */
    void hurry(int targetHash) {
        List<OfferedPile> ofTarget = waitingByTarget.remove(targetHash);
        if (ofTarget != null) {
            ofTarget.forEach(onDue);
        }
    }

    void turn(long now) {
        if (!waitingByTarget.isEmpty() && now - heardAt >= patienceMillis) {
            homes.clear();
            waitingByTarget.values().removeIf(this::tryPassOn);
        }
    }

    private boolean tryPassOn(List<OfferedPile> ofTarget) {
        int owed = homes.size();
        for (int i = 0; owed > 0 && owed <= ofTarget.size() - i; i++) {
            owed -= homes.contains(ofTarget.get(i).id.home()) ? 1 : 0;
        }
        if (owed == 0) {
            ofTarget.forEach(onDue);
        }
        return owed == 0;
    }
}
