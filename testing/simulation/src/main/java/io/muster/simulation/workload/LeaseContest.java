package io.muster.simulation.workload;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.check.ClusterTime;
import io.muster.simulation.check.LeaseLedger;
import io.muster.simulation.check.LeaseLedger.Request;
import io.muster.simulation.check.LeaseLedger.Verb;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * A few clients compete for one new semaphore's permits, or one new queue's items. They give up, close, freeze and die,
 * and an auditor must then find every permit free, or every item that nobody confirmed. In a contest that is played out,
 * each user's last life has no deadline and must finish, whatever the dead were holding.
 */
public final class LeaseContest {
    private static final Duration DAY = Duration.ofDays(1);
    private static final int MOST_LIVES = 3;
    private static final long AUDIT_PAUSE_MILLIS = 500;

    /** Three terms: a request may be held up for one, and a new primary loses a little time. */
    private static final long MOST_LOOKS = 3 * LeaseLedger.TERM_MILLIS / AUDIT_PAUSE_MILLIS;

    private static final Set<Status> DESERVED_REFUSALS = Set.of(Status.WAIT_LIMIT, Status.LEASE_LOST, Status.FULL);

    private final Host host;
    private final Client auditor;
    private final Dice dice;
    private final boolean isQueue;
    private final String type;
    private final int stock;
    private final boolean playedOut;
    private final LeaseLedger ledger;
    private final List<String> found = new ArrayList<>();
    private String name;
    private int users;
    private boolean over;
    private boolean hasKeeper;

    public enum Closing {
        /** It ended before its client's deadline, and so must have released every ordinary lease. */
        PROMPT,
        SLOW,
        THREW
    }

    /** A simulated world or a real one. It runs all that it is given on one thread. */
    public interface Host {
        Client connect();

        void after(long millis, Runnable work);

        ClusterTime time();

        void count(String event);

        /** Runs the work once the faults are over. Returns false instead if this host has no time for long work then. */
        default boolean afterFaults(Runnable work) {
            return false;
        }
    }

    public interface Client {
        Muster muster();

        void follow(CompletableFuture<?> call, Consumer<ModelResult> next);

        /** Goes on once all calls have ended. */
        void close(Consumer<Closing> next);

        /** Returns false if this host cannot. */
        default boolean kill() {
            return false;
        }

        default void freeze(long millis) {}
    }

    public LeaseContest(Host host, Client auditor, String name, Dice dice) {
        this.host = host;
        this.auditor = auditor;
        this.name = name;
        this.dice = dice;
        isQueue = dice.nextBoolean();
        type = isQueue ? "queue" : "semaphore";
        stock = dice.between(1, isQueue ? 6 : 3);
        playedOut = dice.chance(0.25);
        ledger = new LeaseLedger(isQueue ? stock : 1, isQueue ? 1 : stock, host.time());
        if (isQueue) {
            put(0);
        } else {
            insist(() -> auditor.muster().semaphore(name).initAsync(stock), _ -> start());
        }
    }

    /** Whether all users have gone, and the leases of a day that they were told of have been released. */
    public boolean isOver() {
        return over;
    }

    /** Call it once the contest and the faults are over. */
    public void judge(Consumer<List<String>> violations) {
        audit(0, () -> {
            found.addAll(ledger.violations());
            violations.accept(found.isEmpty() ? found : List.of(found.getFirst() + "\nin " + this));
        });
    }

    @Override
    public String toString() {
        return type + " " + name + " with " + ledger;
    }

    private void put(int item) {
        if (item == stock) {
            start();
            return;
        }
        auditor.follow(auditor.muster().queue(name).putAsync(item), result -> {
            if (result.isOk()) {
                put(item + 1);
            } else if (result.status().outcome() == Status.Outcome.UNKNOWN) {
                insist(() -> auditor.muster().readAsync(type, name, "size"), size -> settlePut(item, size.number()));
            } else {
                host.after(AUDIT_PAUSE_MILLIS, () -> put(item));
            }
        });
    }

    private void settlePut(int item, long size) {
        host.count("queue's stock in doubt");
        if (size == item + 1) {
            put(item + 1);
            return;
        }
        if (size != item) {
            found.add("the queue held " + size + " items after the put of item " + item);
        }
        name += "-again"; // The put may yet arrive.
        put(0);
    }

    private void start() {
        users = dice.between(2, 4);
        for (int user = 0; user < users; user++) {
            new Life(user, 1).nextRound();
        }
    }

    private void audit(int looks, Runnable next) {
        if (looks == MOST_LOOKS) {
            found.add("something is held for ever");
            next.run();
            return;
        }
        Runnable lookAgain = () -> host.after(AUDIT_PAUSE_MILLIS, () -> audit(looks + 1, next));
        insist(() -> auditor.muster().readAsync(type, name, isQueue ? "size" : "available"), left -> {
            if (isQueue && left.number() > 0) {
                drainOne(() -> audit(looks, next), lookAgain);
            } else if (isQueue) {
                host.count("queue drained");
                found.addAll(ledger.violationsOfItems());
                next.run();
            } else if (left.number() < stock - ledger.permitsInDoubt()) {
                lookAgain.run();
            } else {
                host.count(
                        ledger.permitsInDoubt() == 0
                                ? "permits counted exactly"
                                : "permits counted with some in doubt");
                if (left.number() > stock) {
                    found.add(left + " permits are free");
                }
                next.run();
            }
        });
    }

    private void drainOne(Runnable next, Runnable otherwise) {
        Request request = ledger.asked("auditor", 1, 0);
        auditor.follow(auditor.muster().withWaitLimit(Duration.ZERO).awaitAsync(type, name, "receive"), grant -> {
            request.answered(grant);
            if (grant.isOk()) {
                endAsAuditor(request, Verb.CONFIRM, next);
            } else {
                otherwise.run();
            }
        });
    }

    private void endAsAuditor(Request request, Verb verb, Runnable next) {
        LeaseLedger.Call call = request.sent(verb);
        auditor.follow(callOnLease(auditor.muster(), verb, request.number(), 0), result -> {
            call.answered(result);
            if (result.isOk() || result.status() == Status.LEASE_LOST) {
                next.run();
            } else {
                host.after(AUDIT_PAUSE_MILLIS, () -> endAsAuditor(request, verb, next));
            }
        });
    }

    private CompletableFuture<?> callOnLease(Muster view, Verb verb, long number, long ttlMillis) {
        return view.callAsync(type, name, verb.name().toLowerCase(Locale.ROOT), withoutZeros(number, ttlMillis));
    }

    private static Object[] withoutZeros(long... arguments) {
        return LongStream.of(arguments)
                .filter(argument -> argument != 0)
                .boxed()
                .toArray();
    }

    private void insist(Supplier<CompletableFuture<?>> call, Consumer<ModelResult> next) {
        auditor.follow(call.get(), result -> {
            if (result.isOk()) {
                next.accept(result);
            } else {
                host.after(AUDIT_PAUSE_MILLIS, () -> insist(call, next));
            }
        });
    }

    /** One client of a user. */
    private final class Life {
        private final int user;
        private final int number;
        private final String label;
        private final boolean mustFinish;
        private final Client client = host.connect();
        private final Queue<Request> leasesOfADay = new ArrayDeque<>();
        private final Queue<Request> endedByClose = new ArrayDeque<>();
        private final Set<Request> endingsInDoubt = new HashSet<>();
        private int roundsLeft = dice.between(1, 4);
        private boolean mayEnd;
        private boolean isKeeping;
        private boolean ended;
        private boolean missedLeaseOfADay;

        Life(int user, int number) {
            this.user = user;
            this.number = number;
            label = "user " + user + "." + number;
            mustFinish = playedOut && number == MOST_LIVES;
        }

        void nextRound() {
            later(roundsLeft-- > 0 ? this::ask : this::end);
        }

        private void ask() {
            long ttlMillis = dice.chance(0.3) ? dice.spread(5, 500) : dice.chance(0.3) ? DAY.toMillis() : 0;
            int amount = isQueue ? 1 : dice.between(1, stock);
            // Nobody can release a lease whose number was never heard, and others could not wait a day for it.
            boolean mustHear = ttlMillis == DAY.toMillis() && (playedOut || isQueue);
            mayEnd = !mustFinish && !mustHear;
            Muster view = view();
            if (dice.nextBoolean() || (isQueue && !mayEnd)) { // The others may confirm every item.
                view = view.withWaitLimit(Duration.ofMillis(dice.spread(1, dice.chance(0.9) ? 500 : 15_000)));
            }
            Request request = ledger.asked(label, amount, ttlMillis);
            CompletableFuture<?> call = isQueue
                    ? view.awaitAsync(type, name, "receive", withoutZeros(ttlMillis))
                    : view.awaitAsync(type, name, "acquire", withoutZeros(amount, ttlMillis));
            follow(Verb.ASK, call, result -> {
                request.answered(result);
                mayEnd = !mustFinish;
                if (!result.isOk()) {
                    missedLeaseOfADay |= ttlMillis == DAY.toMillis();
                    nextRound();
                    return;
                }
                if (ttlMillis == DAY.toMillis()) {
                    leasesOfADay.add(request);
                }
                if (ttlMillis == 0
                        && !hasKeeper
                        && dice.chance(0.02)
                        && host.afterFaults(() -> later(() -> keep(request)))) {
                    hasKeeper = isKeeping = true;
                } else {
                    later(() -> hold(request, ttlMillis, dice.oneOf(0, 1, 2)));
                }
            });
        }

        /** If the lease has outlived the faults, the client's own renewals must keep it for three terms more. */
        private void keep(Request request) {
            renewPatiently(
                    request,
                    first -> host.after(
                            first.isOk() ? 3 * LeaseLedger.TERM_MILLIS : 0,
                            () -> renewPatiently(request, last -> {
                                if (first.isOk() && last.status() == Status.LEASE_LOST) {
                                    found.add(label + " lost a lease that no fault had reached");
                                } else if (first.isOk()) {
                                    host.count("lease kept for three terms");
                                }
                                isKeeping = false;
                                hold(request, 0, 0);
                            })));
        }

        private void renewPatiently(Request request, Consumer<ModelResult> next) {
            LeaseLedger.Call call = request.sent(Verb.RENEW);
            follow(
                    Verb.RENEW,
                    callOnLease(client.muster().withDeadline(DAY), Verb.RENEW, request.number(), 0),
                    result -> {
                        call.answered(result);
                        next.accept(result);
                    });
        }

        private void hold(Request request, long ttlMillis, int renewals) {
            Verb verb = renewals > 0 ? Verb.RENEW : isQueue && dice.chance(0.4) ? Verb.CONFIRM : Verb.RELEASE;
            LeaseLedger.Call call = request.sent(verb);
            follow(verb, callOnLease(view(), verb, request.number(), renewals > 0 ? ttlMillis : 0), result -> {
                call.answered(result);
                if (verb != Verb.RENEW && ttlMillis == DAY.toMillis()) {
                    noteEnding(request, result.status());
                }
                if (renewals > 0 || dice.chance(result.isOk() ? 0.1 : 0.6)) {
                    later(() -> hold(request, ttlMillis, renewals > 0 ? renewals - 1 : dice.oneOf(0, 1)));
                } else if (!result.isOk() && leasesOfADay.remove(request)) {
                    endAsAuditor(request, Verb.RELEASE, this::nextRound);
                } else {
                    nextRound();
                }
            });
        }

        private void noteEnding(Request leaseOfADay, Status status) {
            if (status.outcome() == Status.Outcome.UNKNOWN) {
                endingsInDoubt.add(leaseOfADay);
            } else if (status == Status.OK || status == Status.LEASE_LOST) {
                endingsInDoubt.remove(leaseOfADay);
            }
        }

        private Muster view() {
            return client.muster()
                    .withDeadline(mayEnd ? Duration.ofMillis(dice.chance(0.3) ? dice.spread(1, 300) : 3000) : DAY);
        }

        private void follow(Verb verb, CompletableFuture<?> call, Consumer<ModelResult> next) {
            client.follow(call, result -> {
                Status status = result.status();
                host.count(type + "'s " + verb + " " + status + (ended ? " at close" : ""));
                if (status == Status.SUPERSEDED
                        || (status.outcome() == Status.Outcome.DID_NOT_HAPPEN && !DESERVED_REFUSALS.contains(status))) {
                    found.add(label + " was refused with " + status);
                } else if (status == Status.FULL && verb == Verb.RELEASE) {
                    found.add(label + " needed room to release");
                }
                next.accept(result);
            });
            if (dice.chance(0.1)) {
                host.after(dice.spread(1, 200) - 1, this::suffer);
            }
        }

        private void suffer() {
            if (isKeeping) {
                return;
            }
            if (dice.chance(0.2) && !ended) {
                client.freeze(dice.nextLong(LeaseLedger.TERM_MILLIS * 3 / 2));
            } else if (mayEnd) {
                end();
            }
        }

        private void later(Runnable work) {
            host.after(dice.chance(0.3) ? 0 : dice.spread(1, 200), () -> {
                // This passes through the client's process, and so waits while that is frozen.
                client.follow(CompletableFuture.completedFuture(true), _ -> {
                    if (!ended) {
                        work.run();
                    }
                });
            });
        }

        private void end() {
            if (ended) {
                return;
            }
            ended = true;
            if (mustFinish) {
                host.count("lease's user finished with no deadline");
            }
            if (dice.chance(0.2) && client.kill()) {
                gone();
            } else {
                ledger.closing(label);
                client.close(this::closed);
            }
        }

        private void closed(Closing closing) {
            if (closing == Closing.PROMPT) {
                endedByClose.addAll(ledger.finishedClosing(label));
            }
            boolean cleanly = closing != Closing.THREW;
            host.count(cleanly ? "lease's user closed" : "lease's user warned by close");
            if (cleanly) {
                ledger.closedCleanly(label);
            } else if (!missedLeaseOfADay && endingsInDoubt.isEmpty()) {
                found.add(label + " owed nothing, but its close threw");
            }
            gone();
        }

        private void gone() {
            if (!endedByClose.isEmpty()) { // The ledger requires that the auditor finds them lost.
                host.count("lease looked for after a close");
                endAsAuditor(endedByClose.remove(), Verb.RELEASE, this::gone);
            } else if (!leasesOfADay.isEmpty()) {
                endAsAuditor(leasesOfADay.remove(), Verb.RELEASE, this::gone);
            } else if (number < MOST_LIVES && (playedOut || dice.chance(0.3))) {
                new Life(user, number + 1).nextRound();
            } else {
                over = --users == 0;
            }
        }
    }
}
