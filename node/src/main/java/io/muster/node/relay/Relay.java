package io.muster.node.relay;

import io.muster.node.combine.HomePiles;
import io.muster.node.status.PathCounters;
import io.muster.node.tasks.AttemptBatchers;
import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.eras.EraRange;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Passes its clients' calls to their groups in batches, and sends them again until they are answered, so that clients
 * rarely notice a failover. It keeps nothing that matters: if it dies, they retry elsewhere with the same ids. One
 * thread owns it.
 */
public final class Relay {
    public static final long TICK_MILLIS = 20;
    public static final long RESTING_TICK_MILLIS = 150;

    final RelayNode home;
    final int origin;
    final RandomGenerator random;
    final RelayBudget budget;
    final RelayShares shares;
    final PathCounters counters;
    final ByteReader reader = new ByteReader(new byte[0]);
    final Sessions sessions = new Sessions();
    final Writes writes = new Writes();
    final CohortTracker cohortTracker;
    final PendingCalls pending;
    final HandedBack handedBack;
    final Intake intake;
    final CallSender sender;
    final Resender resender;
    final RelayCombiner combiner;
    final TaskPort tasks;
    final TurnDesk turns;
    final WillDesk wills;
    final Admission admission;
    final CallRunner runner;
    final RelayEras eras;

    final EraJudge eraJudge;
    final EraChecks eraChecks;
    final ReplyWriter replyWriter;

    private final ReplyQueue replies;
    private final ClientFrames frames;
    private final StuckGroups stuckGroups;
    private final LoneCaller loneCaller = new LoneCaller();
    private long lastAnsweredAt;

    public Relay(
            RelayNode home,
            int index,
            int[] groupIds,
            RelayBudget budget,
            HomePiles piles,
            AttemptBatchers batchers,
            WitnessedEras witnessed,
            PathCounters counters,
            long staleStampMillis,
            RandomGenerator random,
            Executor thread) {
        this.home = home;
        this.random = random;
        this.budget = budget;
        shares = budget.addRelay();
        this.counters = counters;
        origin = Envelopes.origin(home.node(), index);
        cohortTracker = new CohortTracker(piles.cohorts);
        pending = new PendingCalls(shares, random, counters);
        stuckGroups = new StuckGroups(pending, sessions);
        intake = new Intake(this, thread);
        handedBack = new HandedBack(budget, home);
        sender = new CallSender(
                home, pending, new CallBatches(home, origin, budget.offeredCallBytes(), counters), random, groupIds);

        combiner = new RelayCombiner(this, piles);
        tasks = new TaskPort(this, batchers, thread);
        wills = new WillDesk(home, tasks, budget);
        admission = new Admission(home, tasks, staleStampMillis);

        eras = new RelayEras(batchers.sources);

        eraJudge = new EraJudge(tasks, counters);
        EraWitness witness = new EraWitness(eraJudge, witnessed, home, tasks);
        eraChecks = new EraChecks(tasks, tasks::leaveOutEras, eras, witness);
        turns = new TurnDesk(tasks, sender::groupIds, eraChecks, home::nowMillis);
        replyWriter = new ReplyWriter(witness);
        runner = new CallRunner(this, admission);
        resender = new Resender(
                home, pending, shares, handedBack, sender, runner.requests, eraChecks, combiner::onAbandoned);
        replies = new ReplyQueue(runner::onReply, eras, pending);
        frames = new ClientFrames(this);
    }

    /** A connection that starts with a hello, whose token gives its role, or null to refuse it. */
    public Session open(Connection connection, Function<String, @Nullable Role> authenticate) {
        Session session = new Session(frames, home, writes, sessions.nextNumber(), connection, authenticate, null);
        sessions.add(session);
        return session;
    }

    /** A connection from inside the node, which needs no hello and is never told to move. */
    public Session openTrusted(Connection connection, Role role) {
        return new Session(frames, home, writes, sessions.nextNumber(), connection, _ -> role, role);
    }

    /** Makes one of the node's own calls, which waits for no credit. Its bytes are kept. */
    void make(Connection caller, Role role, ByteWriter call) {
        Session session = openTrusted(caller, role);
        session.countRequest();
        runner.accept(
                new ClientRequest(session, 0, false, call.array(), 0, call.size(), true),
                budget.shareBySize(call.size()));
    }

    public BatcherPort taskPort() {
        return tasks;
    }

    public Sessions sessions() {
        return sessions;
    }

    public void meterWith(CallMeter newMeter) {
        runner.meterWith(newMeter);
    }

    /** For the stamps of a trusted connection's calls. */
    public long clusterTime() {
        return home.clusterTime();
    }

    public boolean shareReplicas(int slot, int otherSlot) {
        return home.shareReplicas(slot, otherSlot);
    }

    /** Whether the thread would do better to poll for its next input than to sleep. */
    public boolean hasLoneCaller() {
        return loneCaller.isCalling(home.nowMillis());
    }

    public boolean hasPending() {
        return !pending.isEmpty() || !wills.isEmpty() || needsTicks();
    }

    /** If not, a turn every {@link #RESTING_TICK_MILLIS} will do for the calls that are pending. */
    public boolean needsTicks() {
        return !resender.onlyWaits()
                || !intake.isIdle()
                || !combiner.isIdle()
                || !tasks.isIdle()
                || !wills.isIdle()
                || replies.hasBulk();
    }

    /** Whether calls are waiting to be let in. */
    public boolean isHoldingBack() {
        return intake.isHoldingBack();
    }

    /** How soon attempts that are being batched need a turn, or {@link Long#MAX_VALUE}. */
    public long nanosUntilDue() {
        return tasks.nanosUntilDue();
    }

    /**
     * Call it after each batch of input, and every {@link #TICK_MILLIS} while {@link #hasPending()}. Returns whether
     * work is left for another turn.
     */
    public boolean turn() {
        cohortTracker.flush();
        writes.beginTurn(pending.underWayCount(), replies.takeSharedCount());
        while (replies.hasOrdinary() && writes.hasRoom()) {
            replies.takeSomeOrdinary();
        }
        long now = home.nowMillis();
        writes.beginBulk(now);
        while (replies.hasBulk() && writes.hasRoomForBulkInTurn()) {
            replies.takeOneBulk();
        }
        if (runner.takeAnswered()) {
            lastAnsweredAt = now;
        }
        resender.scanIfDue(now);
        intake.turn(now);
        combiner.turn(runner::begin);
        wills.turn(now);
        tasks.turn();
        cohortTracker.flush();
        sender.flush();
        writes.endTurn();
        reader.release();
        runner.endTurn();
        return replies.hasOrdinary()
                || (replies.hasBulk() && writes.hasCreditForBulk())
                || intake.needsTurnAtOnce()
                || nanosUntilDue() == 0;
    }

    /** The bytes have been read once {@code taken} has run, but a long result among them must never change. */
    public void onReplies(byte[] bytes, int offset, int length, Runnable taken) {
        replies.add(new ByteReader(bytes, offset, length), taken);
    }

    /** Like {@link #onReplies}, for calls that all have one result, whose reader is left as it is. */
    public void onSharedReplies(
            ByteReader tags, ByteReader result, @Nullable EraRange range, long index, Runnable taken) {
        replies.addShared(tags, result, range, index, taken);
    }

    /** The whole of a call that it has offered, with no copy, or null if it no longer has that. */
    public @Nullable Payload envelopeOf(long tag) {
        PendingCall call = pending.find(tag);
        return call == null ? null : call.from(origin, call.length).envelope();
    }

    /** The group has a new primary, or the link to it was broken: what was sent before may be lost. */
    public void resend(int group) {
        resender.resendTo(group);
    }

    /** Groups have split. Calls follow their objects, parked ones included. */
    public void useGroups(int[] ids) {
        sender.useGroups(ids);
        resender.resendMoved();
    }

    /** This node cannot reach the group, though another might. */
    public void moveOnFrom(int group, long olderThanMillis) {
        long now = home.nowMillis();
        stuckGroups.report(group, now - olderThanMillis);
        if (stuckGroups.moveClientsOn(now)) {
            intake.forEachInLine(sessions::tellToMoveOn);
        }
    }

    /** Whether groups have been answering its calls. */
    boolean isMakingProgress() {
        return home.nowMillis() - lastAnsweredAt < Resender.STALLED_MILLIS;
    }

    void countCall(Session session, int bytes) {
        writes.countCall();
        loneCaller.onCall(session.hasOneCall() ? session.number : LoneCaller.SEVERAL, bytes, home.nowMillis());
    }
}
