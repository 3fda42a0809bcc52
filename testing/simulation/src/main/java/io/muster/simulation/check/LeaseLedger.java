package io.muster.simulation.check;

import io.muster.protocol.Status;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the users of one semaphore or queue were told, and the checks of it. Both hand out stock under leases: a semaphore
 * has one lot of several permits, and a queue has a lot for each of its items, which are numbered from 0.
 */
public final class LeaseLedger {
    /** How long a lease lasts from its request or its last renewal, by the manual. */
    public static final long TERM_MILLIS = 10_000;

    private static final long NEVER = Long.MAX_VALUE;

    /** A group counts in whole milliseconds, and so does the ledger. */
    static final long ROUNDING_MILLIS = 2;

    private final int lots;
    private final long lotSize;
    private final ClusterTime time;
    private final List<Request> requests = new ArrayList<>();
    private final Map<String, Long> closings = new HashMap<>();
    private final Set<String> closedCleanly = new HashSet<>();
    private final Map<String, Long> finishedClosings = new HashMap<>();
    private long ticks;

    public enum Verb {
        ASK,
        RENEW,
        RELEASE,
        CONFIRM
    }

    private record Instant(long tick, long millis) {
        boolean isBefore(Instant other) {
            return tick < other.tick;
        }
    }

    /** Its outcome is unknown until it is answered. */
    public final class Call {
        private final Verb verb;
        private final Instant sent = now();
        private Instant answered = new Instant(NEVER, NEVER);
        private ModelResult result = ModelResult.NO_ANSWER;

        private Call(Verb verb) {
            this.verb = verb;
        }

        public void answered(ModelResult given) {
            answered = now();
            result = given;
        }

        private boolean mayHaveRun() {
            return result.isOk() || result.status().outcome() == Status.Outcome.UNKNOWN;
        }

        private boolean isEnding() {
            return verb == Verb.RELEASE || verb == Verb.CONFIRM;
        }

        private boolean showsTheEnd() {
            return (isEnding() && result.isOk()) || result.status() == Status.LEASE_LOST;
        }

        @Override
        public String toString() {
            return verb + " at " + sent.millis
                    + (answered.tick == NEVER ? "" : " -> " + result + " at " + answered.millis);
        }
    }

    /** An acquire or a receive, and the calls on its lease. */
    public final class Request {
        private final String client;
        private final long amount;
        private final long ttlMillis;
        private final Call asking = new Call(Verb.ASK);
        private final List<Call> calls = new ArrayList<>();
        private long number;
        private long lot;

        private Request(String client, long amount, long ttlMillis) {
            this.client = client;
            this.amount = amount;
            this.ttlMillis = ttlMillis;
        }

        /** A grant is a number, or the list of a number and an item. */
        public void answered(ModelResult result) {
            asking.answered(result);
            if (result.value() instanceof List<?> grant) {
                number = (Long) grant.getFirst();
                lot = (Long) grant.getLast();
            } else if (result.isOk()) {
                number = result.number();
            }
        }

        public Call sent(Verb verb) {
            calls.add(new Call(verb));
            return calls.getLast();
        }

        public long number() {
            return number;
        }

        private boolean isGranted() {
            return asking.result.isOk();
        }

        /** A client returns no grant that may have expired, so one that took long has been renewed meanwhile. */
        private long earliestExpiry() {
            long oldestWhenReturned = ttlMillis == 0 ? TERM_MILLIS - 500 : ttlMillis * 5 / 4 + 1000;
            long began = Math.max(asking.sent.millis, asking.answered.millis - oldestWhenReturned);
            long renewed =
                    succeeded(Verb.RENEW).mapToLong(call -> call.sent.millis).reduce(began, Math::max);
            return renewed + (ttlMillis == 0 ? TERM_MILLIS : ttlMillis) - ROUNDING_MILLIS;
        }

        /** Whether anything but that call itself may have ended the lease before the call's answer. */
        private boolean mayHaveEndedBy(Call witness) {
            Instant instant = witness.answered;
            if (calls.stream().anyMatch(call -> call.result.isOk() && instant.isBefore(call.sent))) {
                return false;
            }
            return earliestExpiry() <= instant.millis
                    || (ttlMillis == 0 && closings.getOrDefault(client, NEVER) < instant.tick)
                    || calls.stream()
                            .anyMatch(call -> call != witness
                                    && call.isEnding()
                                    && call.mayHaveRun()
                                    && call.sent.isBefore(instant));
        }

        private boolean mayHaveConfirmed() {
            return calls.stream().anyMatch(call -> call.verb == Verb.CONFIRM && call.mayHaveRun());
        }

        private boolean hadEndedBefore(Instant instant) {
            return (ttlMillis == 0 && finishedClosings.getOrDefault(client, NEVER) < instant.tick)
                    || calls.stream().anyMatch(call -> call.showsTheEnd() && call.answered.isBefore(instant));
        }

        /** The grants that it may have had without its caller's seeing them. */
        private long strays() {
            long lasted = Math.min(asking.answered.millis, time.millis()) - asking.sent.millis;
            long shortestTerm = ttlMillis == 0 ? TERM_MILLIS : Math.min(TERM_MILLIS, ttlMillis);
            boolean wasTold = isGranted() || asking.result.status() == Status.WAIT_LIMIT;
            return time.mostRepeats(lasted + ROUNDING_MILLIS, shortestTerm) + (wasTold ? 0 : 1);
        }

        private Stream<Call> succeeded(Verb verb) {
            return calls.stream().filter(call -> call.verb == verb && call.result.isOk());
        }

        @Override
        public String toString() {
            return "\n  " + client + " wants " + amount + " for " + ttlMillis + " ms: " + asking + " " + calls;
        }
    }

    public LeaseLedger(int lots, long lotSize, ClusterTime time) {
        this.lots = lots;
        this.lotSize = lotSize;
        this.time = time;
    }

    /** With a time to live of 0, the client renews the lease by itself. The caller's renewals must ask for the same time. */
    public Request asked(String client, long amount, long ttlMillis) {
        requests.add(new Request(client, amount, ttlMillis));
        return requests.getLast();
    }

    public void closing(String client) {
        closings.put(client, now().tick);
    }

    /** Its {@code close} did not throw, so no request that it gave up has left a lease for longer than a term. */
    public void closedCleanly(String client) {
        closedCleanly.add(client);
    }

    /** Its {@code close} did not run out of time. Returns the leases which that must have ended: all that had no time to live. */
    public List<Request> finishedClosing(String client) {
        Instant instant = now();
        finishedClosings.put(client, instant.tick);
        return grants().filter(
                        grant -> grant.client.equals(client) && grant.ttlMillis == 0 && !grant.hadEndedBefore(instant))
                .toList();
    }

    /** The permits that may be held for long, since their callers asked for that and never learned their numbers. */
    public long permitsInDoubt() {
        return requests.stream()
                .filter(request -> request.ttlMillis > TERM_MILLIS && !request.isGranted())
                .filter(request -> request.asking.mayHaveRun() && !closedCleanly.contains(request.client))
                .mapToLong(request -> request.amount)
                .sum();
    }

    public List<String> violations() {
        List<String> found = new ArrayList<>();
        grants().forEach(grant -> {
            checkNumber(grant, found);
            checkRoom(grant, found);
            checkCalls(grant, found);
        });
        return found;
    }

    /** The further checks of a queue, once it is empty. */
    public List<String> violationsOfItems() {
        List<String> found = new ArrayList<>();
        LongStream.range(0, lots).forEach(item -> {
            if (grantsOf(item).noneMatch(Request::mayHaveConfirmed)) {
                found.add("item " + item + " was lost");
            }
            grantsOf(item)
                    .filter(taker -> taker.succeeded(Verb.CONFIRM).findAny().isPresent())
                    .flatMap(taker -> grantsOf(item).filter(later -> later.number > taker.number))
                    .forEach(later -> found.add("an item was handed out after it was confirmed:" + later));
        });
        requests.forEach(request -> checkOldest(request, found));
        return found;
    }

    private void checkNumber(Request grant, List<String> found) {
        grants().filter(other -> other != grant && other.number >= grant.number)
                .filter(other -> other.number == grant.number || other.asking.answered.isBefore(grant.asking.sent))
                .forEach(other -> found.add("lease numbers did not rise:" + other + grant));
    }

    /** Numbers give the order of the grants, so a holder that outlasted one with a higher number was beside it. */
    private void checkRoom(Request grant, List<String> found) {
        List<Request> earlier = grantsOf(grant.lot)
                .filter(other -> other.number < grant.number && !other.mayHaveEndedBy(grant.asking))
                .toList();
        if (earlier.stream().mapToLong(other -> other.amount).sum() + grant.amount > lotSize) {
            found.add("too many held leases at once:" + grant + earlier);
        }
    }

    private static void checkCalls(Request grant, List<String> found) {
        for (Call call : grant.calls) {
            if (call.result.isOk() && grant.hadEndedBefore(call.sent)) {
                found.add("a lease was held after its end:" + grant);
            } else if (call.result.status() == Status.LEASE_LOST && !grant.mayHaveEndedBy(call)) {
                found.add("a lease was lost before its time:" + grant);
            }
        }
    }

    private void checkOldest(Request request, List<String> found) {
        Call asking = request.asking;
        long passedOver = request.isGranted() ? request.lot : asking.result.status() == Status.WAIT_LIMIT ? lots : 0;
        List<Request> before = requests.stream()
                .filter(other -> other.asking.sent.isBefore(asking.answered))
                .toList();
        long notFree = before.stream()
                .filter(other -> other.isGranted() && other.lot < passedOver)
                .filter(other -> other.mayHaveConfirmed() || !other.hadEndedBefore(asking.sent))
                .map(other -> other.lot)
                .distinct()
                .count();
        if (passedOver > notFree + before.stream().mapToLong(Request::strays).sum()) {
            found.add("a free item was passed over:" + request);
        }
    }

    private Stream<Request> grants() {
        return requests.stream().filter(Request::isGranted);
    }

    private Stream<Request> grantsOf(long lot) {
        return grants().filter(grant -> grant.lot == lot);
    }

    private Instant now() {
        return new Instant(ticks++, time.millis());
    }

    @Override
    public String toString() {
        return lots + " lots of " + lotSize + ": " + requests;
    }
}
