package io.muster.objects.tasks;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;
import static java.util.Map.entry;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.HoldUp;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteReader;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * Numbered tasks, and the one place that decides which attempts count. Leases only decide who works. Workers claim and
 * finish through their home nodes, which make {@link NodeCalls}, and wait for their idle workers in {@code watch COUNT
 * IDLE}. That gives null if all are done, or how many of them should claim again.
 */
public final class TaskSet implements LiveObject {
    public static final DeclaredType TYPE = new DeclaredType(
                    TaskCalls.TYPE,
                    TaskSet::new,
                    Map.ofEntries(
                            entry("grant", GROWS),
                            entry("grant-next", SHRINKS),
                            entry("watch", UPDATES),
                            entry("decide", UPDATES),
                            entry("applied", SHRINKS),
                            entry("settle", SHRINKS),
                            entry("is-won", SHRINKS),
                            entry("lease-staging", SHRINKS),
                            entry("end-staging", SHRINKS),
                            entry("reserve", UPDATES),
                            entry("attend", SHRINKS),
                            entry("await-rivals", UPDATES),
                            // A wave's own pieces may have filled the node.
                            entry("decide-wave", SHRINKS),
                            entry("give-up", SHRINKS),
                            entry("dismiss", SHRINKS),
                            entry("renew", UPDATES),
                            entry("hold", UPDATES),
                            entry("release", UPDATES),
                            entry("fail", UPDATES),
                            entry("await", UPDATES),
                            entry("status", READS),
                            entry("failures", READS),
                            entry("unwritten", READS),
                            entry("reopen", UPDATES),
                            entry("abort", UPDATES),
                            // These three reach the set only from logs of format 2.
                            entry("join", GROWS),
                            entry("commit", UPDATES),
                            entry("finish", UPDATES)))
            .withMethodsSince(7, Map.of("vacate", SHRINKS, "forfeit", SHRINKS, "alive", SHRINKS, "handover", READS));

    private final SetState set = new SetState();

    /** A batch whose staged writes must be applied. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Committed(long batch, long[] receipts) {}

    @Override
    public ObjectType type() {
        return TYPE;
    }

    /** If one of these were refused, its lease would lapse, and the set would take a live worker for dead. */
    public static boolean passesFullNodes(String method, LogRules rules) {
        return switch (method) {
            case "renew", "release" -> rules.keepsTaskLeasesWhenOverfull();
            case "fail" -> rules.recordsFailuresWhenFull();
            case "vacate", "forfeit" -> rules.knowsTeams();
            default -> false;
        };
    }

    /** The batches that their own nodes seem to have left unfinished. */
    public List<Committed> overdue(long now) {
        return set.commits.overdue(now);
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        if (call.method().equals("status")) {
            arguments.end();
            call.complete(Values.result(set.status(call.now(), call.rules())));
            return;
        }
        if (call.method().equals("failures")) {
            arguments.end();
            call.complete(Values.result(set.schedule == null ? List.of() : set.schedule.failures()));
            return;
        }
        if (call.method().equals("unwritten")) {
            call.complete(new NodeCalls(set).unwritten(arguments));
            return;
        }
        if (call.method().equals("handover")) {
            arguments.end();
            call.complete(Values.result(set.handover));
            return;
        }
        boolean wasRunning = set.schedule != null;
        boolean wasJoined = set.joined;
        change(arguments, call);
        if (set.joined && !wasJoined) {
            call.roundBegan();
        }
        if (set.done == set.count && set.schedule != null) {
            call.onlyRoundEnded(call.now() - set.joinedAt, set.schedule.latecomers);
            set.handover = set.schedule.handover();
            set.end(CommonResults.NULL, call);
        }
        if (wasRunning && set.schedule == null && call.rules().hasWaves()) {
            set.tookMillis = Math.max(0, call.now() - set.joinedAt);
        }
        set.afterChange(call);
    }

    private void change(Arguments arguments, Invocation call) {
        switch (call.method()) {
            case "grant", "grant-next" -> new NodeCalls(set).grant(arguments, call);
            case "decide" -> new NodeCalls(set).decide(arguments, call);
            case "applied" -> new NodeCalls(set).applied(arguments, call);
            case "settle" ->
                call.complete(CommonResults.of(new NodeCalls(set).settle(arguments, call.rules(), call.now())));
            case "is-won" -> call.complete(CommonResults.of(new NodeCalls(set).isWon(arguments)));
            case "lease-staging", "end-staging" -> new NodeCalls(set).changeStagingLease(arguments, call);
            case "reserve" -> new WaveCalls(set).reserve(arguments, call);
            case "attend" -> new WaveCalls(set).attend(arguments, call);
            case "await-rivals" -> new WaveCalls(set).awaitRivals(arguments, call);
            case "decide-wave" -> call.complete(CommonResults.of(new WaveCalls(set).decide(arguments, call)));
            case "give-up" -> call.complete(CommonResults.of(new WaveCalls(set).giveUp(arguments, call)));
            case "dismiss" -> new WaveCalls(set).dismiss(arguments, call);
            case "await", "watch" -> await(arguments, call);
            case "renew", "release", "fail" -> changeLease(arguments, call);
            case "vacate", "forfeit" -> partWithWorker(arguments, call);
            case "alive" -> new NodeCalls(set).alive(arguments, call);
            case "hold" -> call.complete(CommonResults.of(hold(arguments, call)));
            case "abort" -> {
                String reason = arguments.hasMore() ? ": " + arguments.text("REASON") : "";
                boolean evenIfDone = arguments.hasMore() && arguments.bool("EVEN_IF_DONE");
                arguments.end();
                call.complete(set.isDone() && !evenIfDone ? 0 : set.abort("the tasks were aborted" + reason, call));
            }
            case "reopen" -> {
                arguments.end();
                call.complete(CommonResults.of(set.reopen(call.now())));
            }
            case "delete" -> {
                arguments.end();
                call.complete(Values.result(!set.deleted));
                set.delete(call);
            }
            case "join", "commit", "finish" -> replayFormat2(arguments, call);
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    /** A worker called {@code commit ID TASK} before it made a task's writes, and {@code finish} after. */
    private void replayFormat2(Arguments arguments, Invocation call) {
        Schedule schedule = set.schedule;
        if (call.method().equals("join")) {
            int wanted = SetState.readCount(arguments);
            set.requireLive(wanted);
            set.join(wanted, set.joined ? schedule : new Schedule(wanted), call.now());
        } else if (schedule != null) {
            arguments.integer("ID");
            int task = (int) arguments.integer("TASK", 0, set.count - 1L);
            if (call.method().equals("commit") && !schedule.isWon(task)) {
                set.cutOff.add(task);
            } else if (set.cutOff.remove(task)) {
                schedule.win(task, call.now());
                set.done++;
            }
        }
        call.complete(CommonResults.NULL);
    }

    /** Or a worker that starts late would do the tasks a second time. */
    @Override
    public boolean outlivesDeletion() {
        return set.joined;
    }

    private void await(Arguments arguments, Invocation call) {
        int wanted = SetState.readCount(arguments);
        int idle = call.method().equals("watch") ? (int) arguments.integer("IDLE", 1, Integer.MAX_VALUE) : 0;
        arguments.end();
        set.requireLive(wanted);
        set.count = wanted;
        if (set.isDone()) {
            call.complete(CommonResults.NULL);
        } else if (idle == 0) {
            set.observers.add(call.park());
        } else {
            set.watchers.add(call.park(), idle);
        }
    }

    private boolean hold(Arguments arguments, Invocation call) {
        long worker = arguments.integer("WORKER");
        int task = (int) arguments.integer("TASK", 0, Integer.MAX_VALUE);
        String holder = arguments.text("HOLDER");
        long millis = arguments.integer("LEASE_MILLIS", 1, Claim.MAX_LEASE_MILLIS);
        arguments.end();
        set.noteNewsOf(worker, HoldUp.SLOW);
        set.requireLive(set.count);
        Lease lease = new Lease(worker, holder, millis, call.now());
        lease.announced = call.rules().blamesOnlyAnnouncedTasks() ? task : Lease.ANY_TASK;
        call.reserve(lease.bytes());
        return set.schedule != null && set.schedule.hold(lease, task, call.now());
    }

    /** Without a worker, {@code forfeit} only uses up its call's identity. */
    private void partWithWorker(Arguments arguments, Invocation call) {
        boolean isDead = call.method().equals("forfeit");
        Long worker = isDead && !arguments.hasMore() ? null : arguments.integer("WORKER");
        arguments.end();
        if (worker != null) {
            set.noteNewsOf(worker, isDead ? HoldUp.DEAD : HoldUp.SLOW);
            if (set.schedule != null && isDead) {
                set.schedule.forfeit(worker, call.now());
            } else if (set.schedule != null) {
                set.schedule.vacate(worker, call.now());
            }
        }
        call.complete(CommonResults.NULL);
    }

    private void changeLease(Arguments arguments, Invocation call) {
        long worker = arguments.integer("WORKER");
        long[] held = call.method().equals("renew") ? arguments.longs("TASKS") : null;
        boolean fails = call.method().equals("fail");
        int task = fails ? (int) arguments.integer("TASK", 0, Integer.MAX_VALUE) : 0;
        String error = fails ? arguments.text("ERROR") : "";
        boolean isTraced = fails && call.rules().reopensSets() && arguments.hasMore();
        byte[] traceback = isTraced ? arguments.bytes("TRACEBACK") : new byte[0];
        arguments.end();
        set.noteNewsOf(worker, HoldUp.SLOW);
        if (call.rules().recordsFailuresWhenFull() && call.freeBytes() < 2L * traceback.length) {
            traceback = new byte[0];
        }
        if (held != null && call.rules().reopensSets()) {
            set.requireLive(set.count); // So that the running body hears of it.
        }
        boolean renewed = false;
        if (set.schedule != null && held != null) {
            renewed = set.schedule.renew(worker, held, call.now())
                    || (call.rules().tiesLeasesToAttempts()
                            && !set.commits.isEmpty()
                            && set.schedule.renewAfter(worker, held, call.now()))
                    || (call.rules().keepsFinishersRenewing() && set.schedule.mayYetWin(held));
        } else if (set.schedule != null && fails) {
            try {
                set.schedule.fail(
                        worker,
                        task,
                        error,
                        new String(
                                traceback,
                                0,
                                Math.min(traceback.length, TaskCalls.MAX_TRACEBACK_BYTES),
                                StandardCharsets.UTF_8),
                        call.now());
            } catch (Schedule.Hopeless e) {
                set.halt(e, call);
            }
        } else if (set.schedule != null) {
            set.schedule.release(worker, call.now());
        }
        call.complete(held == null ? CommonResults.NULL : CommonResults.of(renewed));
    }

    @Override
    public void onTime(Context context) {
        set.onTime(context);
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        return set.withdraw(waiter);
    }

    @Override
    public void shiftTimes(long millis) {
        set.shiftTimes(millis);
    }

    @Override
    public Saved save() {
        return set.save();
    }

    @Override
    public void restore(ByteReader part) {
        set.restore(part);
    }

    @Override
    public int tableBytes() {
        return 1792;
    }

    @Override
    public long bytes() {
        return set.bytes();
    }
}
