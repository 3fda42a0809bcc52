package io.muster.objects.core;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Who came last to one round. It is for monitoring, so it is in no snapshot, and nothing may be decided by it. */
public final class Latecomers {
    private static final int KEPT = 4;

    private final @Nullable Object[] names = new Object[KEPT];
    private final long[] times = new long[KEPT];
    private int noted;
    private long halfHadComeAt;

    /** The latest holders whose tasks needed another attempt, the latest first. */
    private @Nullable List<HeldUp> heldUp;

    /** What the round's report was given. */
    private Map<String, String> reported = Map.of();

    private record HeldUp(String holder, long worker, HoldUp how, long until) {}

    /** A party, a holder or somebody unnamed has come, as number {@code place} from 1 of those that are expected. */
    public void note(@Nullable Object name, long place, long expected, long now) {
        if (noted == 0 || 2 * place <= expected + 1) {
            halfHadComeAt = now;
        }
        if (noted == 0 || expected - place < KEPT) {
            names[noted % KEPT] = name;
            times[noted++ % KEPT] = now;
        }
    }

    /** The same for a task that needed another attempt, with the holder that was the cause. */
    public void noteHeldUp(String holder, long worker, HoldUp how, long place, long expected, long now) {
        note(holder, place, expected, now);
        heldUp = heldUp == null ? new ArrayList<>() : heldUp;
        heldUp.removeIf(held -> held.holder.equals(holder));
        heldUp.add(0, new HeldUp(holder, worker, how, now));
        if (heldUp.size() > KEPT) {
            heldUp.remove(KEPT);
        }
    }

    /** A worker has turned out to be dead or slow. That may come after the round's end, since a duplicate can win sooner. */
    public void noteNewsOf(long worker, HoldUp how) {
        for (int i = 0; heldUp != null && i < heldUp.size(); i++) {
            HeldUp held = heldUp.get(i);
            if (held.worker == worker && held.how == HoldUp.LATE) {
                heldUp.set(i, new HeldUp(held.holder, worker, how, held.until));
                if (reported.containsKey(held.holder)) {
                    reported.put(held.holder, how.word());
                }
            }
        }
    }

    public boolean awaitsNews() {
        return heldUp != null && heldUp.stream().anyMatch(held -> held.how == HoldUp.LATE);
    }

    /** For the round's report. The map follows later news, and any thread may read it. */
    public Map<String, String> reportHoldUps() {
        reported = heldUp == null ? Map.of() : new ConcurrentHashMap<>(holdUps());
        return reported;
    }

    /** Those holders whose tasks were at least half as late as the last, the latest first. */
    private Map<String, String> holdUps() {
        if (heldUp == null) {
            return Map.of();
        }
        Map<String, String> found = new LinkedHashMap<>();
        for (HeldUp held : heldUp) {
            if (!held.holder.isEmpty() && 2 * (held.until - halfHadComeAt) >= lateMillis()) {
                found.put(held.holder, held.how.word());
            }
        }
        return found;
    }

    /** By how much the last came after half had. */
    public long lateMillis() {
        return noted == 0 ? 0 : times[(noted - 1) % KEPT] - halfHadComeAt;
    }

    public long millisSinceLast(long now) {
        return noted == 0 ? 0 : now - times[(noted - 1) % KEPT];
    }

    /**
     * Any that held a task up, then the last, and then those that were at least half as late. The last goes by its caller's name if
     * it has no other.
     */
    public List<Object> last(String lastCaller) {
        List<Object> last = new ArrayList<>(holdUps().keySet());
        for (int i = noted - 1; i >= Math.max(0, noted - KEPT); i--) {
            Object name = names[i % KEPT] == null && i == noted - 1 ? lastCaller : names[i % KEPT];
            long late = times[i % KEPT] - halfHadComeAt;
            if (name != null && !name.equals("") && (i == noted - 1 || (late > 0 && 2 * late >= lateMillis()))) {
                last.add(name);
            }
        }
        return last.stream().distinct().toList();
    }
}
