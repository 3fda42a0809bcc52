package io.muster.node.combine;

import io.muster.node.wire.EnvelopeWriter;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.records.CombinedMembers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Combines the calls of a node's own clients as they are read. All its relays share it, each through a {@link Port}. */
public final class HomeCombiner {
    /** A smaller call is mostly header, which travels anyway. */
    public static final int LEAST_ARGUMENT_BYTES = 256;

    /** One member that has run before has all the others sent again, so there are not too many. */
    private static final int MAX_MEMBERS = 256;

    /** So the log and the links are kept busy for a quarter of the time at most. */
    private static final double LONGEST_WAIT = 3;

    /** Copies that may have run already are kept apart, so that they do not hold up new calls. */
    private static final Object RETRIES = new Object();

    public final Cohorts cohorts;

    private final Map<Target, OpenCall> open = new ConcurrentHashMap<>();
    private final LongSupplier nanoClock;
    private final CombineWindow window;

    public HomeCombiner(LongSupplier nanoClock, long maxBytes) {
        this.nanoClock = nanoClock;

        window = new CombineWindow(LONGEST_WAIT, maxBytes, nanoClock.getAsLong());
        cohorts = new Cohorts(nanoClock, window);
    }

    /** The call as a partial result, or null if it must travel alone. */
    public static @Nullable Partial partialOf(CallView call) {
        // A step that waits has the flag even in its first copy, since it cannot know whether an earlier run made it.
        boolean resumes = call.extendsLimit() && (call.isRetry() || call.kind() != CallHeader.STEP);
        if (call.argumentsLength() < LEAST_ARGUMENT_BYTES || resumes || !CombinedMembers.mayInclude(call)) {
            return null;
        }
        Combiner combiner = Combiners.of(call);
        return combiner == null ? null : combiner.of(call);
    }

    /** The relay is woken when a cohort is complete. */
    public Port newPort(Runnable wakeRelay) {
        Port port = new Port();
        cohorts.wakeWith(() -> {
            if (port.holdsForCohort) {
                wakeRelay.run();
            }
        });
        return port;
    }

    /** One relay's side of it. The relay sends on the calls that it opened, and those that it found full. */
    public final class Port {
        private final SequencedMap<Window, Deque<OpenCall>> opened = new LinkedHashMap<>();
        private final Deque<OpenCall> full = new ArrayDeque<>();
        private volatile boolean holdsForCohort;

        /**
         * Keeps none of the bytes.
         *
         * @param member the call, cut before its arguments
         * @param cohort the workers that its caller will wait for, if it has said so
         */
        public OpenCall add(
                CallView call, int slot, Partial partial, EnvelopeWriter.Call member, @Nullable Cohort cohort) {
            Window until = cohort == null || call.isRetry() || !cohort.holdsTotals() ? window : cohort;
            Target target = new Target(call, partial, call.isRetry() ? RETRIES : until);
            OpenCall found = open.get(target);
            if (found != null) {
                if (found.absorb(partial, member, MAX_MEMBERS)) {
                    if (until == window) {
                        window.callsMet(nanos());
                    }
                    return found;
                }
                if (found.seal()) {
                    full.add(found);
                }
            }
            // Another relay may do the same at this instant. Both calls are then sent on, and meet further along.
            OpenCall made = new OpenCall(target, slot, partial, window, until == window, nanos());
            made.addMember(member);
            open.put(target, made);
            opened.computeIfAbsent(until, _ -> new ArrayDeque<>()).add(made);
            if (until != window && !holdsForCohort) {
                holdsForCohort = true;
            }
            return made;
        }

        public boolean isEmpty() {
            return opened.isEmpty() && full.isEmpty();
        }

        /** Whether calls must be sent on at once, for lack of memory. */
        public boolean isOverfull() {
            return window.isOverfull();
        }

        /** Until {@link #nextDue} has something, or {@link Long#MAX_VALUE}. It is sooner if the relay is woken. */
        public long nanosUntilDue() {
            return full.isEmpty() ? findDue() : 0;
        }

        /** Leaves the totals of a window that has ended first in line. */
        private long findDue() {
            if (opened.isEmpty()) {
                return Long.MAX_VALUE;
            }
            long now = nanos();
            long soonest = Long.MAX_VALUE;
            for (var lines = opened.entrySet().iterator(); lines.hasNext(); ) {
                var line = lines.next();
                Deque<OpenCall> calls = line.getValue();
                while (!calls.isEmpty() && calls.getFirst().isSealed()) {
                    calls.removeFirst();
                }
                if (calls.isEmpty()) {
                    lines.remove();
                    continue;
                }
                soonest = Math.min(soonest, isOverfull() ? 0 : line.getKey().nanosLeft(calls.getFirst().openedAt, now));
                if (soonest == 0) {
                    opened.putFirst(line.getKey(), calls);
                    return 0;
                }
            }
            if (opened.isEmpty()) {
                holdsForCohort = false;
            }
            return soonest;
        }

        /** A sealed call, which the relay must take. */
        public @Nullable OpenCall nextDue() {
            while (full.isEmpty() && nanosUntilDue() == 0) {
                OpenCall oldest = opened.firstEntry().getValue().removeFirst();
                if (oldest.seal()) {
                    open.remove(oldest.target, oldest);
                    return oldest;
                }
            }
            return full.poll();
        }

        public long nanos() {
            return nanoClock.getAsLong();
        }

        /** A call that was sent at that time has been applied, at its first attempt. */
        public void observeRoundTrip(long sentAt) {
            window.observeRoundTrip(nanos() - sentAt);
        }
    }
}
