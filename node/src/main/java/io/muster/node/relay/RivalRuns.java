package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.protocol.Values;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Lets one run of a name at a time take over through a relay, or each would undo the one before it. Those that ask meanwhile
 * wait until that run has had time for its call. They then get no turn, and so look for that call's record.
 */
final class RivalRuns {
    /** A takeover that took longer was waiting for a group, which says nothing of how long a call takes. */
    private static final long MOST_MILLIS_PER_RIVAL = 250;

    private static final long LONGEST_HOLD_MILLIS = 3000;
    private static final byte[] NO_TURN = Values.result(new long[] {0, 0});

    private record Contest(long beganAtMillis, LongList rivals) {}

    private final BatcherPort port;
    private final LongSupplier nowMillis;
    private final BiConsumer<Long, byte[]> answers;
    private final Map<TurnDesk.Worker, Contest> contests = new HashMap<>();

    RivalRuns(BatcherPort port, LongSupplier nowMillis, BiConsumer<Long, byte[]> answers) {
        this.port = port;
        this.nowMillis = nowMillis;
        this.answers = answers;
    }

    /** Says whether the takeover may begin, in which case {@link #onEnded} must follow. Otherwise it is answered from here. */
    boolean admit(TurnDesk.Worker worker, long tag) {
        Contest open = contests.putIfAbsent(worker, new Contest(nowMillis.getAsLong(), new LongArrayList()));
        if (open != null) {
            open.rivals.add(tag);
        }
        return open == null;
    }

    /** The takeover that they wait for needs a group which this node cannot reach. */
    void moveOn(TurnDesk.Worker worker) {
        Contest open = contests.get(worker);
        if (open != null) {
            open.rivals.forEach(port::moveOn);
        }
    }

    /** The more rivals there are here, the more relays are likely to admit one, so the longer each must wait. */
    void onEnded(TurnDesk.Worker worker) {
        Contest contest = Objects.requireNonNull(contests.get(worker));
        long endedAt = nowMillis.getAsLong();
        long took = Math.clamp(endedAt - contest.beganAtMillis, 1, MOST_MILLIS_PER_RIVAL);
        long most = Math.min(2 * took * contest.rivals.size(), LONGEST_HOLD_MILLIS);
        if (most == 0) {
            contests.remove(worker);
            return;
        }

        long hold = most - Math.floorMod(port.random(), most / 2); // Or the relays would stay in step.
        port.after(
                TimeUnit.MILLISECONDS.toNanos(hold),
                () -> TimeUnit.MILLISECONDS.toNanos(nowMillis.getAsLong() - endedAt),
                () -> false,
                () -> {
                    contests.remove(worker);
                    contest.rivals.forEach(tag -> answers.accept(tag, NO_TURN));
                });
    }
}
