package io.muster.simulation.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.muster.protocol.Status;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * What the users of one semaphore were told, and the checks of it. They trust no node's clock: a lease that can lapse
 * counts as held only for as long as a later answer proves that it was.
 */
public final class PermitLedger {
    private static final long NEVER = Long.MAX_VALUE;

    private final long permits;
    private final LongSupplier clock;
    private final List<Entry> entries = new ArrayList<>();
    private final Set<String> closedCleanly = new HashSet<>();

    /** One request for permits, which all its repeats and reruns share. A lasting one outlives the test. */
    public record Claim(String label, long permits, boolean lasting, boolean named) {}

    public enum Kind {
        ACQUIRE,
        RENEW,
        RELEASE
    }

    /** One call. Its outcome is unknown until it is answered. */
    public final class Entry {
        private final String client;
        private final Claim claim;
        private final Kind kind;
        private final long sent = clock.getAsLong();
        private long answered = NEVER;
        private ModelResult result = ModelResult.NO_ANSWER;

        private Entry(String client, Claim claim, Kind kind) {
            this.client = client;
            this.claim = claim;
            this.kind = kind;
        }

        public void answered(ModelResult given) {
            answered = clock.getAsLong();
            result = given;
        }

        private boolean isUnknown() {
            return result.status().outcome() == Status.Outcome.UNKNOWN;
        }

        /** An unnamed call ends with EXPIRED, so the next equal one is new and says nothing of it. */
        private boolean hasExpiredForGood() {
            return result.status() == Status.EXPIRED && !isByName();
        }

        private boolean saysHeld() {
            return Boolean.TRUE.equals(result.value());
        }

        /** A named client's release may be given an earlier run's result. */
        private boolean tellsThePresent() {
            return result.isOk() && (kind == Kind.RENEW || (kind == Kind.RELEASE && !isByName()));
        }

        private boolean isByName() {
            return client.startsWith(NAMED);
        }

        @Override
        public String toString() {
            return client + " " + kind + " " + claim + " at " + sent + " -> " + result + " at " + answered;
        }
    }

    /** How the label of a named client's run starts. */
    public static final String NAMED = "named";

    /** The clock must never give one reading twice. */
    public PermitLedger(long permits, LongSupplier clock) {
        this.permits = permits;
        this.clock = clock;
    }

    public Entry sent(String client, Claim claim, Kind kind) {
        entries.add(new Entry(client, claim, kind));
        return entries.getLast();
    }

    /** Its {@code close} did not throw, which says that no acquire whose caller gave up has kept anything. */
    public void closedCleanly(String client) {
        closedCleanly.add(client);
    }

    /** Takes what {@code available} said after every lease that anybody was told of had been released. */
    public List<String> violations(long free) {
        List<String> found = new ArrayList<>();
        for (Entry grant : grants().toList()) {
            checkNumber(grant, found);
            checkRoom(grant, found);
        }
        entries.stream().filter(Entry::tellsThePresent).forEach(entry -> checkHeld(entry, found));
        long doubtful = inDoubt();
        if (free > permits || free < permits - doubtful) {
            found.add(free + " of " + permits + " permits are free at the end, and acquires of unknown outcome can hold"
                    + " only " + doubtful);
        }
        return found;
    }

    /** The permits that may be held without anybody's knowing the lease. A call and those that resume it count once. */
    public long inDoubt() {
        record Request(Claim claim, long expiriesBefore) {}
        return entries.stream()
                .filter(this::isOpen)
                .map(entry -> new Request(entry.claim, expiriesBefore(entry)))
                .distinct()
                .mapToLong(request -> request.claim.permits)
                .sum();
    }

    private long expiriesBefore(Entry acquire) {
        return calls(acquire.claim, Kind.ACQUIRE)
                .filter(earlier -> earlier.hasExpiredForGood() && earlier.answered < acquire.sent)
                .count();
    }

    private void checkNumber(Entry grant, List<String> found) {
        long asked = firstAsked(grant.claim);
        grants().forEach(other -> {
            if (other.claim.equals(grant.claim) != other.result.equals(grant.result)) {
                found.add("leases and requests are not one to one: " + other + "; " + grant);
            } else if (other.answered < asked && other.result.number() > grant.result.number()) {
                found.add("lease numbers fell: " + other + "; " + grant);
            }
        });
    }

    private void checkRoom(Entry grant, List<String> found) {
        List<Entry> holders =
                grants().filter(other -> isSurelyHeld(other, grant.answered)).toList();
        // A rerun uses the permits that an earlier run of its worker holds.
        Map<String, Long> byWorker = new HashMap<>();
        holders.stream()
                .filter(holder -> holders.stream().noneMatch(borrower -> wasLent(holder, borrower)))
                .collect(groupingBy(holder -> holder.client, mapping(holder -> holder.claim, toSet())))
                .forEach((run, claims) -> byWorker.merge(
                        workerOf(run), claims.stream().mapToLong(Claim::permits).sum(), Math::max));
        // But a new request must fit beside every lease of every run.
        long asked = firstAsked(grant.claim);
        long heldBefore = holders.stream()
                .filter(holder -> holder.answered < asked)
                .map(holder -> holder.claim)
                .distinct()
                .mapToLong(Claim::permits)
                .sum();
        if (byWorker.values().stream().mapToLong(Long::longValue).sum() > permits
                || heldBefore + grant.claim.permits > permits) {
            found.add("more than " + permits + " permits were held at once: " + holders);
        }
    }

    /** Whether another worker's rerun got in while the holder's own rerun was waiting, and so was using nothing. */
    private boolean wasLent(Entry holder, Entry borrower) {
        List<Entry> asked = calls(borrower.claim, Kind.ACQUIRE).toList();
        if (!holder.claim.lasting
                || asked.getFirst().client.equals(borrower.client)
                || workerOf(holder.client).equals(workerOf(borrower.client))) {
            return false;
        }
        long from = asked.stream()
                .filter(call -> call.client.equals(borrower.client))
                .findFirst()
                .orElseThrow()
                .sent;
        return entries.stream()
                .anyMatch(wait -> wait.kind == Kind.ACQUIRE
                        && !wait.client.equals(holder.client)
                        && wait.sent > holder.answered
                        && wait.sent < borrower.answered
                        && workerOf(wait.client).equals(workerOf(holder.client))
                        && firstAsked(wait.claim) <= firstAsked(holder.claim)
                        && mayStillWait(wait, from));
    }

    /** A wait that was given up goes on, until a repeat is granted. */
    private boolean mayStillWait(Entry wait, long instant) {
        return wait.isUnknown()
                ? grants().noneMatch(repeat -> repeat.claim.equals(wait.claim)
                        && repeat.client.equals(wait.client)
                        && repeat.sent > wait.sent
                        && repeat.answered < instant)
                : wait.answered > instant;
    }

    private long firstAsked(Claim claim) {
        return calls(claim, Kind.ACQUIRE).findFirst().orElseThrow().sent;
    }

    private static String workerOf(String run) {
        return run.startsWith(NAMED) ? run.replaceFirst(" run [0-9]+$", "") : run;
    }

    private void checkHeld(Entry entry, List<String> found) {
        List<Entry> acquires = calls(entry.claim, Kind.ACQUIRE).toList();
        if (entry.saysHeld()) {
            if (acquires.stream().noneMatch(acquire -> isOpen(acquire) || mayStillHold(acquire, entry.sent))) {
                found.add("a lease was held after its release, though no acquire happened since: " + entry);
            }
        } else if (entry.claim.lasting
                && acquires.stream()
                        .anyMatch(acquire -> acquire.result.isOk()
                                && acquire.answered < entry.sent
                                && releasesAfter(acquire)
                                        .noneMatch(other -> other != entry && other.sent < entry.answered))) {
            found.add("a lease was lost that nobody had released: " + entry);
        }
    }

    private boolean mayStillHold(Entry acquire, long instant) {
        return acquire.result.isOk()
                && calls(acquire.claim, Kind.RELEASE)
                        .noneMatch(release ->
                                release.result.isOk() && release.sent > acquire.answered && release.answered < instant);
    }

    private boolean isSurelyHeld(Entry grant, long instant) {
        if (instant < grant.answered || releasesAfter(grant).anyMatch(release -> release.sent < instant)) {
            return false;
        }
        // A lease that lapsed may be granted again, to the question of a run that has died.
        boolean mayReturn =
                grant.claim.named && calls(grant.claim, Kind.ACQUIRE).anyMatch(Entry::isUnknown);
        return grant.claim.lasting
                || (!mayReturn
                        && entries.stream()
                                .anyMatch(proof -> proof.claim.equals(grant.claim)
                                        && proof.client.equals(grant.client)
                                        && proof.sent > instant
                                        && proof.tellsThePresent()
                                        && proof.saysHeld()));
    }

    /** Those that may have taken effect after the grant did. */
    private Stream<Entry> releasesAfter(Entry grant) {
        return calls(grant.claim, Kind.RELEASE)
                .filter(release -> release.isUnknown() || (release.result.isOk() && release.answered > grant.sent));
    }

    /** Whether this is an acquire whose outcome neither a repeat nor {@code close} has settled. */
    private boolean isOpen(Entry entry) {
        if (entry.kind != Kind.ACQUIRE || !entry.isUnknown()) {
            return false;
        }
        if (closedCleanly.contains(entry.client)) {
            return false;
        }
        return entry.hasExpiredForGood()
                || calls(entry.claim, Kind.ACQUIRE)
                        .noneMatch(repeat ->
                                repeat.client.equals(entry.client) && repeat.sent > entry.sent && !repeat.isUnknown());
    }

    private Stream<Entry> grants() {
        return entries.stream().filter(entry -> entry.kind == Kind.ACQUIRE && entry.result.isOk());
    }

    private Stream<Entry> calls(Claim claim, Kind kind) {
        return entries.stream().filter(entry -> entry.kind == kind && entry.claim.equals(claim));
    }

    @Override
    public String toString() {
        return entries + ", closed cleanly: " + closedCleanly.stream().sorted().toList();
    }
}
