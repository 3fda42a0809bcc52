package io.muster.client.engine.transport;

import static io.muster.client.engine.calls.Time.MILLIS;
import static io.muster.client.engine.calls.Time.NEVER;
import static io.muster.client.engine.calls.Time.SECONDS;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Calls;
import io.muster.client.engine.calls.Environment;
import io.muster.protocol.Frames;
import io.muster.protocol.NameHash;
import io.muster.protocol.TaskCalls;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends a busy client's small calls straight to their primaries, which halves their hops in a cluster of dozens. Only a
 * call's first copy goes this way, and only for the ranges that a node offers: many callers of one object are better
 * gathered by their homes. See journal/direct-connections.md.
 */
final class Shortcuts {
    /** A client is busy after so many small calls in one period. */
    private static final int BUSY_CALLS = 40;

    private static final long PERIOD = 2 * SECONDS;

    /** A client that often waits is in step with others, and they all call one object at once. */
    private static final int CALLS_PER_WAIT = 16;

    /** If most calls take longer, something is overloaded, and thinly used connections would only add packets. */
    private static final long SLOW = 50 * MILLIS;

    /** Larger calls are added up at home. */
    private static final int MOST_CALL_BYTES = 256;

    /** More calls than this share their packets on one connection. */
    private static final int MOST_UNDER_WAY = 32;

    /** So a short life opens few, and a fleet's handshakes are spread over seconds. */
    private static final long OPEN_EVERY = 200 * MILLIS;

    /** Less than an election takes, so a call is at home by the time that home can do better. */
    private static final long PATIENCE = 200 * MILLIS;

    private static final long ROUTES_LIFE = 30 * SECONDS;
    private static final long IDLE_LIFE = 30 * SECONDS;

    private final Channel.Owner owner;

    private final Environment environment;
    private final Calls calls;

    private final Map<String, Shortcut> byAddress = new LinkedHashMap<>();
    private Routes routes = Routes.NONE;
    private long periodEndsAt = Long.MIN_VALUE;
    private int credit;
    private int slowCalls;
    private boolean busy;
    private long askAt = Long.MIN_VALUE;
    private long openAt = Long.MIN_VALUE;
    private long sweepAt = NEVER;
    private long answerDue = NEVER;

    Shortcuts(Channel.Owner owner, Environment environment, Calls calls) {
        this.owner = owner;

        this.environment = environment;
        this.calls = calls;
    }

    /** The connection for a call that is about to be sent for the first time. */
    Channel choose(Call call, Channel home, long now) {

        boolean small = isSmall(call);

        count(small ? 1 : call.waits ? -CALLS_PER_WAIT : 0, now);
        if (!small || !busy || calls.size() > MOST_UNDER_WAY || mightOvertake(call)) {
            return home;
        }
        if (now >= askAt) {
            askAt = now + environment.random().nextLong(ROUTES_LIFE, 2 * ROUTES_LIFE);
            home.sendEmpty(Frames.ROUTES_WANTED);
        }
        Channel direct = channelFor(NameHash.slotOf(call.body.current().object), home, now);
        if (direct == null) {
            return home;
        }

        answerDue = Math.min(answerDue, now + PATIENCE);
        return direct;
    }

    void onReply(Call call, long now) {
        if (call.firstSentAt < now - SLOW && isSmall(call)) {
            slowCalls++;
        }
    }

    void use(Routes newer) {
        routes = newer;
    }

    long due() {
        return Math.min(answerDue, sweepAt);
    }

    void tick(long now) {
        sweepIfDue(now);
        if (now < answerDue) {
            return;
        }
        answerDue = NEVER;
        for (Shortcut shortcut : byAddress.values()) {
            if (shortcut.owedSince() <= now - PATIENCE) {
                shortcut.close(now);
            } else if (shortcut.owedSince() != NEVER) {
                answerDue = Math.min(answerDue, shortcut.owedSince() + PATIENCE);
            }
        }
        for (Call call : calls.all()) {
            if (call.state instanceof Call.OnShortcut way && now >= call.firstSentAt + PATIENCE) {
                to(way.address()).close(now);
            } else if (call.state instanceof Call.OnShortcut) {
                answerDue = Math.min(answerDue, call.firstSentAt + PATIENCE);
            }
        }
    }

    void close(long now) {
        byAddress.values().forEach(shortcut -> shortcut.close(now));
    }

    /** A named client's calls keep to one connection, as do a task's, which its home gathers. */
    private static boolean isSmall(Call call) {
        return !call.waits
                && call.identity.nameBytes() == 0
                && !call.body.current().isSystem
                && call.body.size() <= MOST_CALL_BYTES
                && !call.body.current().type.equals(TaskCalls.TYPE);
    }

    /** Whether on a shortcut it could pass an earlier call on its object. */
    private static boolean mightOvertake(Call call) {
        String object = call.body.current().object;
        for (Call older = call.older; older != null; older = older.older) {
            if (!(older.state instanceof Call.OnShortcut)
                    && older.body.current().object.equals(object)) {
                return true;
            }
        }
        return false;
    }

    private void count(int calls, long now) {
        if (now >= periodEndsAt) {
            busy = credit >= BUSY_CALLS && 2 * slowCalls < credit && now < periodEndsAt + PERIOD;
            periodEndsAt = now + PERIOD;
            credit = 0;
            slowCalls = 0;
        }
        credit += calls;
    }

    private @Nullable Channel channelFor(int slot, Channel home, long now) {
        String address = routes.primaryOf(slot);
        if (address == null || address.equals(home.address)) {
            return null;
        }
        sweepIfDue(now); // After a freeze, calls may come before the tick.
        Shortcut shortcut = to(address);
        if (now >= openAt && shortcut.mayOpen(now) && environment.hasSpareSockets()) {
            openAt = now + OPEN_EVERY;
            sweepAt = Math.min(sweepAt, now + IDLE_LIFE);
            shortcut.open(owner.open(address, shortcut, now));
        }
        return shortcut.take(slot, now);
    }

    private Shortcut to(String address) {
        return byAddress.computeIfAbsent(address, unused -> new Shortcut(calls, environment.random()));
    }

    private void sweepIfDue(long now) {
        if (now >= sweepAt) {
            byAddress.values().forEach(shortcut -> shortcut.closeIfUnusedSince(now - IDLE_LIFE, now));
            sweepAt = byAddress.values().stream().anyMatch(Shortcut::isOpen) ? now + IDLE_LIFE : NEVER;
        }
    }
}
