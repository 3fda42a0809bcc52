package io.muster.client.engine.transport;

import static io.muster.client.engine.calls.Time.MILLIS;
import static io.muster.client.engine.calls.Time.NEVER;
import static io.muster.client.engine.calls.Time.SECONDS;

import io.muster.protocol.Frames;

/**
 * Decides when a quiet node is pinged, and when it has been quiet for too long. A long wait pings more and more rarely,
 * so a node that falls silent lengthens it by half at most, and thousands that wait at a barrier cost little.
 */
final class IdleTimer {
    /** A node that is known to be alive, or has no stand-in, gets this many times the usual patience. */
    static final int LENIENCE = 4;

    private static final long PING_AFTER = 200 * MILLIS;
    private static final long LONGEST_REST = 1500 * MILLIS;

    /** While the node speaks to the process's other clients, only this connection is in doubt, and its alarm is far off. */
    private static final long LATEST_PING = 800 * MILLIS;

    private static final long PATIENCE = 450 * MILLIS;
    /** For a node that has answered every ping promptly of late. By then its own groups have elected other primaries. */
    private static final long SHORT_PATIENCE = 340 * MILLIS;

    private static final long PROMPT = 50 * MILLIS;
    private static final long LATENESS_REMEMBERED = 5 * SECONDS;
    private static final long AFTER_OWN_PAUSE = 150 * MILLIS;
    private static final long ALARM_FORGOTTEN_AFTER = 5 * SECONDS;
    private static final int MAX_ALARMS = 5;
    private static final int MAX_EXCUSES = 3;

    /** In the future during a rest. */
    private long since = NEVER;

    private long lastCallAt;
    private long sparedUntil = Long.MIN_VALUE;
    private long alarmAt = NEVER;
    private boolean pinged;
    private boolean alarmed;
    private int excuses;
    private int recentAlarms;
    private long lastAlarmAt;
    private long punctualFrom = Long.MIN_VALUE;

    /** An answer that only the raised patience waited for keeps it raised. */
    void broken(long now) {
        long asked = Math.max(since + PING_AFTER, sparedUntil);
        if (pinged && now - asked > PROMPT) {
            punctualFrom = now + LATENESS_REMEMBERED;
        }
        if (pinged && now - asked > PATIENCE - PING_AFTER) {
            recentAlarms = alarmsRemembered(now);
            lastAlarmAt = now;
        }
        reset();
    }

    void onCallSent(long now) {
        lastCallAt = now;
        since = Math.min(since, now);
    }

    void reset() {
        sparedUntil = Long.MIN_VALUE;
        since = NEVER;
        alarmAt = NEVER;
        pinged = false;
        alarmed = false;
        excuses = 0;
    }

    /** An answer is owed. The clock runs on if its caller gives up, or short deadlines would hide a dead node. */
    void expectAnswer(long now) {
        if (since == NEVER) {
            since = now + Math.max(0, Math.min((now - lastCallAt) / 2 - PING_AFTER, LONGEST_REST));
        }
    }

    boolean isAlarmed() {
        return alarmed;
    }

    long due() {
        return pinged || since == NEVER ? alarmAt : Math.max(since + PING_AFTER, sparedUntil);
    }

    void ping(Channel channel, long now) {
        if (!pinged) {
            channel.sendEmpty(Frames.PING);
            if (channel.isCongested()) {
                punctualFrom = now + LATENESS_REMEMBERED; // The ping waits behind an upload.
            }
            pinged = true;
            since = Math.min(since, now);
            alarmAt = Math.max(now, since + PING_AFTER) + patience(now) - PING_AFTER;
        }
    }

    /** This process was paused, so the answer may be waiting unread. One that is always late must still get on. */
    void excuse(long now) {
        if (alarmAt < now + AFTER_OWN_PAUSE && excuses++ < MAX_EXCUSES) {
            alarmAt = now + AFTER_OWN_PAUSE;
        }
    }

    /** Pings or raises the alarm, if either is due. */
    void check(Channel channel, boolean lenient, long now) {
        if (now < due()) {
            return;
        }
        if (!pinged) {
            sparedUntil = Math.min(channel.reputation.trustedAt(now) + PING_AFTER, since + LATEST_PING);
            if (now >= sparedUntil) {
                ping(channel, now);
            }
        } else if (lenient && now < since + LENIENCE * Math.max(PATIENCE, patience(now))) {
            long livelyUntil = channel.reputation.livelyUntil();
            alarmAt = Math.min(now + AFTER_OWN_PAUSE, livelyUntil > now ? livelyUntil : NEVER);
        } else {
            recentAlarms = Math.min(alarmsRemembered(now) + 1, MAX_ALARMS);
            lastAlarmAt = now;
            alarmAt = NEVER;
            alarmed = true;
            channel.reputation.suspect(now);
        }
    }

    /** One alarm is a node's failure. Several in a row mean overload, which more connections would only make worse. */
    private long patience(long now) {
        int alarms = alarmsRemembered(now);
        return alarms == 0 && now >= punctualFrom ? SHORT_PATIENCE : PATIENCE << Math.max(0, alarms - 1);
    }

    private int alarmsRemembered(long now) {
        return recentAlarms == 0 ? 0 : (int) Math.max(0, recentAlarms - (now - lastAlarmAt) / ALARM_FORGOTTEN_AFTER);
    }
}
