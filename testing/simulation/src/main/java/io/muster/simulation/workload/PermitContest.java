package io.muster.simulation.workload;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.check.PermitLedger;
import io.muster.simulation.check.PermitLedger.Claim;
import io.muster.simulation.check.PermitLedger.Kind;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A few clients compete for one new semaphore, and an auditor then compares what is held with what they were told. A
 * contest is short, so that in most of them no outcome stays unknown and a single stray permit shows. In a contest that is
 * played out, every user is named, and its last run has no deadline and must finish.
 */
public final class PermitContest {
    private static final String TYPE = "semaphore";
    private static final Duration LASTING = Duration.ofDays(1);
    private static final long OUTWAITED_MILLIS = 5000;
    private static final int MOST_RUNS = 3;
    private static final Set<Status> NEVER_DESERVED =
            Set.of(Status.FAILED, Status.CONFLICT, Status.BAD_ARGUMENT, Status.DELETED, Status.SUPERSEDED);

    private final Host host;
    private final Client auditor;
    private final String name;
    private final Dice dice;
    private final int permits;
    private final boolean playedOut;
    private final PermitLedger ledger;
    private final Map<Claim, Long> leases = new LinkedHashMap<>();
    private final List<String> refusals = new ArrayList<>();
    private long ticks;
    private int users;
    private boolean over;

    /** A simulated world or a real one. It runs all that it is given on one thread. */
    public interface Host {
        Client connect(@Nullable String clientName);

        void after(long millis, Runnable work);

        void count(String event);
    }

    public interface Client {
        Muster muster();

        void follow(CompletableFuture<?> call, Consumer<ModelResult> next);

        /** Says whether {@code close} was content, after all calls have ended. */
        void close(Consumer<Boolean> next);

        /** Returns false if this host cannot. */
        boolean kill();
    }

    /** A time to live or a wait limit of 0 is none. */
    private record Round(Claim claim, long ttlMillis, long limitMillis, int renewals) {}

    public PermitContest(Host host, Client auditor, String name, Dice dice) {
        this.host = host;
        this.auditor = auditor;
        this.name = name;
        this.dice = dice;
        permits = dice.between(1, 3);
        playedOut = dice.chance(0.25);
        ledger = new PermitLedger(permits, () -> ticks++);
        insist(() -> auditor.muster().semaphore(name).initAsync(permits), _ -> {
            users = dice.between(2, 4);
            for (int user = 0; user < users; user++) {
                new Run(name + "/" + user, playedOut || dice.nextBoolean(), !playedOut || user == 0).start();
            }
        });
    }

    /** Whether all users have gone, and the leases that they were told of have been released. */
    public boolean isOver() {
        return over;
    }

    /** Best called long after it is over, when late copies of calls have had their chance. */
    public void judge(Consumer<List<String>> violations) {
        insist(() -> auditor.muster().semaphore(name).availablePermitsAsync(), free -> {
            host.count(ledger.inDoubt() == 0 ? "permits counted exactly" : "permits counted with some in doubt");
            List<String> found = new ArrayList<>(refusals);
            found.addAll(ledger.violations(free.number()));
            violations.accept(found.isEmpty() ? found : List.of(name + ": " + found + " in " + ledger));
        });
    }

    @Override
    public String toString() {
        return name + " of " + permits + " permits: " + ledger;
    }

    private void insist(Supplier<CompletableFuture<?>> call, Consumer<ModelResult> next) {
        auditor.follow(call.get(), result -> {
            if (result.isOk()) {
                next.accept(result);
            } else {
                host.after(500, () -> insist(call, next));
            }
        });
    }

    private void releaseAll(List<Claim> claims) {
        if (claims.isEmpty()) {
            over = true;
            return;
        }
        PermitLedger.Entry entry = ledger.sent("auditor", claims.getFirst(), Kind.RELEASE);
        long lease = leases.getOrDefault(claims.getFirst(), 0L);
        auditor.follow(auditor.muster().semaphore(name).releaseAsync(lease), result -> {
            entry.answered(result);
            host.after(result.isOk() ? 0 : 500, () -> releaseAll(claims.subList(result.isOk() ? 1 : 0, claims.size())));
        });
    }

    /** Two reruns that need each other's expiring leases rightly wait for one to expire, which must come within the run. */
    private Round drawRound(String label, boolean named, boolean mayLastADay) {
        long ttlMillis = dice.chance(0.3) ? dice.spread(5, 500) : dice.chance(0.3) ? LASTING.toMillis() : 0;
        boolean lasting = ttlMillis == 0 || ttlMillis == LASTING.toMillis();
        int wanted = dice.between(1, permits);
        long limitMillis = dice.nextBoolean() ? dice.spread(1, 500) : 0;
        int renewals = dice.oneOf(0, 1, 2);
        if (lasting && !mayLastADay && (ttlMillis > 0 || renewals > 0)) {
            lasting = dice.nextBoolean();
            ttlMillis = lasting ? 0 : OUTWAITED_MILLIS;
            renewals = lasting ? 0 : renewals;
        }
        return new Round(new Claim(label, wanted, lasting, named), ttlMillis, limitMillis, renewals);
    }

    /** One life of a user. A named one's reruns go through the same rounds from the start. */
    private final class Run {
        private final String user;
        private final boolean named;
        private final List<Round> rounds;
        private final int number;
        private final String label;
        private final Client client;
        private boolean ended;

        Run(String user, boolean named, boolean mayLastADay) {
            this(
                    user,
                    named,
                    IntStream.range(0, dice.between(1, 4))
                            .mapToObj(round -> drawRound(user + "/" + round, named, mayLastADay))
                            .toList(),
                    1);
        }

        private Run(String user, boolean named, List<Round> rounds, int number) {
            this.user = user;
            this.named = named;
            this.rounds = rounds;
            this.number = number;
            label = (named ? PermitLedger.NAMED : "unnamed") + " " + user + " run " + number;
            client = host.connect(named ? user : null);
        }

        void start() {
            if (named) {
                client.follow(
                        (mustFinish() ? view() : client.muster()).resumeAsync(),
                        result -> later(result.isOk() ? () -> acquire(0) : mustFinish() ? this::start : this::end));
            } else {
                later(() -> acquire(0));
            }
        }

        private void later(Runnable work) {
            host.after(dice.chance(0.3) ? 0 : dice.spread(1, 200), () -> {
                if (!ended) {
                    work.run();
                }
            });
        }

        private void acquire(int index) {
            if (index == rounds.size()) {
                if (mustFinish()) {
                    host.count("rerun finished with no deadline");
                }
                end();
                return;
            }
            Round round = rounds.get(index);
            long wanted = round.claim.permits();
            Object[] arguments = round.ttlMillis == 0 ? new Object[] {wanted} : new Object[] {wanted, round.ttlMillis};
            Muster view = round.limitMillis == 0 ? view() : view().withWaitLimit(Duration.ofMillis(round.limitMillis));
            call(
                    round,
                    Kind.ACQUIRE,
                    view.awaitAsync(TYPE, name, "acquire", arguments),
                    () -> acquire(index),
                    result -> {
                        if (result.isOk()) {
                            leases.put(round.claim, result.number());
                            later(() -> hold(index, result.number(), round.renewals));
                        } else {
                            later(() -> acquire(index + 1));
                        }
                    });
        }

        private void hold(int index, long lease, int renewals) {
            Round round = rounds.get(index);
            Runnable again = () -> hold(index, lease, renewals);
            var semaphore = view().semaphore(name);
            if (renewals == 0) {
                call(round, Kind.RELEASE, semaphore.releaseAsync(lease), again, _ -> later(() -> acquire(index + 1)));
            } else {
                Duration ttl = round.claim.lasting() ? LASTING : Duration.ofMillis(round.ttlMillis);
                call(
                        round,
                        Kind.RENEW,
                        semaphore.renewAsync(lease, ttl),
                        again,
                        _ -> later(() -> hold(index, lease, renewals - 1)));
            }
        }

        private boolean mustFinish() {
            return playedOut && number == MOST_RUNS;
        }

        /** Other runs need a deadline, since a user that died for good may have kept the permits. */
        private Muster view() {
            if (mustFinish()) {
                return client.muster().withDeadline(LASTING);
            }
            return client.muster().withDeadline(Duration.ofMillis(dice.chance(0.3) ? dice.spread(1, 300) : 3000));
        }

        private void call(
                Round round, Kind kind, CompletableFuture<?> call, Runnable again, Consumer<ModelResult> next) {
            PermitLedger.Entry entry = ledger.sent(label, round.claim, kind);
            client.follow(call, result -> {
                entry.answered(result);
                Status status = result.status();
                host.count(
                        "semaphore's " + kind + " " + status + (ended ? " at close" : number > 1 ? " in a rerun" : ""));
                if (NEVER_DESERVED.contains(status)) {
                    refusals.add("refused: " + entry);
                }
                if (status == Status.OK || status == Status.WAIT_LIMIT) {
                    next.accept(result);
                } else {
                    later(
                            mustFinish() || (status.outcome() == Status.Outcome.UNKNOWN && dice.chance(0.6))
                                    ? again
                                    : this::end);
                }
            });
            if (!mustFinish() && dice.chance(0.1)) {
                host.after(dice.spread(1, 200) - 1, this::end);
            }
        }

        private void end() {
            if (ended) {
                return;
            }
            ended = true;
            if (dice.chance(0.2) && client.kill()) {
                gone();
                return;
            }
            client.close(content -> {
                host.count(content ? "semaphore's user closed" : "semaphore's user warned by close");
                if (content) {
                    ledger.closedCleanly(label);
                }
                gone();
            });
        }

        private void gone() {
            if (named && number < MOST_RUNS && (playedOut || dice.chance(0.6))) {
                new Run(user, true, rounds, number + 1).start();
            } else if (--users == 0) {
                releaseAll(List.copyOf(leases.keySet()));
            }
        }
    }
}
