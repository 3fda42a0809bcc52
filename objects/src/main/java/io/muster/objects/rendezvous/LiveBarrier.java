package io.muster.objects.rendezvous;

import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.Latecomers;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Roster;
import io.muster.objects.core.Waiters;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cyclic barrier, whose parties and their number may change from round to round. An anonymous {@code await} is its
 * parked call. Any other arrival outlives its call, so that a named party can die and arrive again without counting
 * twice.
 */
public final class LiveBarrier extends Rendezvous {
    public static final DeclaredType TYPE = new DeclaredType(
            "barrier",
            LiveBarrier::new,
            Map.of("await", UPDATES, "arrive", UPDATES, "await-round", UPDATES, "status", READS, "abort", UPDATES));

    private static final long NEVER = Long.MAX_VALUE;
    private static final int PROGRESS = 1;
    private static final int PARTY = 2;
    private static final int ANONYMOUS_WAITER = 3;
    private static final int VERSION_1_NAMED_WAITER = 4;
    private static final int WAITER = 5;
    private static final int PARTYS_ROUND = 6;
    private static final int FORGOTTEN = 7;
    private static final int GONE_ON = 8;
    private static final int INCARNATION = 9;

    private final Waiters anonymous = new Waiters();
    private final Attendance named = new Attendance();

    /** This round's anonymous arrivals that did not wait. */
    private int goneOn;

    /** Differs from that of every earlier barrier with this name, whose rounds had the same numbers. */
    private long incarnation;

    private @Nullable Latecomers latecomers;
    private int parties;
    private long round;
    private long abortedRound = NEVER;
    private String abortMessage = "";

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "await" -> arrive(arguments, call, true);
            case "arrive" -> arrive(arguments, call, false);
            case "await-round" -> await(readRound(arguments), call);
            case "status" -> {
                arguments.end();
                call.complete(withIncarnation(status()));
            }
            case "abort" -> call.complete(abort(arguments, call));
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    @Override
    public boolean hasArrivals() {
        return arrivals() > 0;
    }

    private int arrivals() {
        return named.arrivals() + anonymous.size() + goneOn;
    }

    private void arrive(Arguments arguments, Invocation call, boolean waits) {
        int count = (int) arguments.integer("PARTIES", 1, Roster.MAX_PARTIES);
        Object party = arguments.hasMore() ? arguments.party() : null;
        long partysRound = party == null ? round : arguments.round();
        arguments.end();
        boolean fixed = !call.rules().letsPartiesChange();
        requireCount(count, partysRound, fixed);
        if (party instanceof Long number && number >= count) {
            throw arguments.bad("PARTY must be below PARTIES, which is " + count + ", not " + number);
        }
        boolean isFirst = arrivals() == 0;
        if (party != null && !admit(party, partysRound, count, call)) {
            call.complete(partysRound);
            return;
        }
        parties = count;
        int place = arrivals() + (party == null ? 1 : 0);
        latecomers = latecomers == null ? new Latecomers() : latecomers;
        latecomers.note(party, place, parties, call.now());
        if (isFirst && place < parties) {
            call.roundBegan();
        }
        if (place >= parties) {
            call.roundEnded(round, latecomers);
            call.complete(open(call));
        } else if (!waits) {
            goneOn += party == null ? call.takeCallers(parties - place) : 0;
            call.complete(round);
        } else if (party == null) {
            int callers = call.takeCallers(parties - place);
            anonymous.add(call.park(), callers);
        } else {
            addWaiters(round, call.park(), 1);
        }
    }

    /** A round's first arrival fixes its count. */
    private void requireCount(int count, long partysRound, boolean fixed) {
        if (count != parties && (fixed ? parties != 0 : partysRound == round && arrivals() > 0)) {
            String which = fixed ? "the barrier" : "round " + round + " of the barrier";
            throw new Refusal(Status.FAILED, which + " has " + parties + " parties, not " + count);
        }
    }

    /** Marks a named party as arrived, or returns false if its round has already opened. */
    private boolean admit(Object party, long partysRound, int count, Invocation call) {
        LogRules rules = call.rules();
        boolean fixed = !rules.letsPartiesChange();
        requireNotAborted(partysRound);
        if (partysRound > round) {
            throw new Refusal(Status.FAILED, "the barrier is in round " + round + ", not yet in " + partysRound);
        }
        if (fixed && !named.knows(party) && named.known() == count) {
            throw new Refusal(Status.FAILED, "'" + party + "' is not one of the barrier's " + count + " parties");
        }
        if (partysRound == round) {
            if (!named.knows(party)) {
                Roster.reserveFor(party, call);
            }
            named.arrive(party, fixed ? Attendance.EVERY_ROUND : round);
        } else if (named.missed(party, partysRound)) {
            throw new Refusal(Status.FAILED, "round " + partysRound + " opened without '" + party + "'");
        } else if (!named.knows(party) && rules.keepsLatestDeparted()) {
            throw new Refusal(
                    Status.FAILED,
                    "round " + partysRound + " is too old: the barrier does not know whether '" + party
                            + "' came to it");
        }
        return partysRound == round;
    }

    @Override
    byte @Nullable [] resultOf(long wanted) {
        requireNotAborted(wanted);
        return wanted < round ? Values.result(wanted) : null;
    }

    private void requireNotAborted(long wantedRound) {
        if (wantedRound >= abortedRound) {
            throw new Refusal(Status.ABORTED, abortMessage);
        }
    }

    private byte[] open(Invocation call) {
        byte[] release = withIncarnation(round);
        if (isAnyAwaitedBut(round)) {
            anonymous.wakeEach(release, call);
        }
        release(round, release, call);
        forgetArrivals(call.rules());
        round++;
        return release;
    }

    /** Lets a client that kept a release find out whether its barrier still stands. */
    private byte[] withIncarnation(Object value) {
        ByteWriter result = new ByteWriter().raw(Values.result(value));
        if (incarnation > 0) {
            Values.write(result, incarnation);
        }
        return result.toArray();
    }

    private int abort(Arguments arguments, Invocation call) {
        String message = "the barrier was aborted in round " + round + readReason(arguments);
        if (abortedRound == NEVER) {
            abortedRound = round;
            abortMessage = message;
        }
        int woken = anonymous.size() + abortWaiters(message, call);
        forgetArrivals(call.rules());
        return woken;
    }

    private void forgetArrivals(LogRules rules) {
        named.endRound(round, parties, rules);
        anonymous.clear();
        goneOn = 0;
        latecomers = null;
    }

    private Map<String, Object> status() {
        return Map.of(
                "round",
                round,
                "parties",
                parties,
                "waiting",
                arrivals(),
                "arrived",
                named.arrived().limit(MAX_LISTED).toList(),
                "missing",
                named.missing(round, parties).limit(MAX_LISTED).toList());
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        return anonymous.remove(waiter) || super.withdraw(waiter, context);
    }

    @Override
    public long highestNumber() {
        return incarnation + 1;
    }

    @Override
    public void startAbove(long number) {
        incarnation = number;
    }

    @Override
    public Saved save() {
        ByteWriter progress = new ByteWriter().varint(parties).varint(round);
        named.writeArrivals(progress.varint(abortedRound).text(abortMessage));
        RecordRuns records = new RecordRuns().add(PROGRESS, progress).add(GONE_ON, new long[] {goneOn});
        named.save(records, PARTY, PARTYS_ROUND, FORGOTTEN).add(ANONYMOUS_WAITER, anonymous.toArray());
        if (incarnation > 0) {
            records.add(INCARNATION, new long[] {incarnation});
        }
        return saveWaiters(records, WAITER);
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case PROGRESS -> {
                    parties = part.upTo(Roster.MAX_PARTIES);
                    round = part.varint();
                    abortedRound = part.varint();
                    abortMessage = part.text();
                    named.restoreArrivals(part);
                }
                case GONE_ON -> goneOn = part.upTo(Roster.MAX_PARTIES);
                case INCARNATION -> incarnation = part.varint();
                case PARTY -> named.restoreParty(part);
                case PARTYS_ROUND -> named.restoreLastRound(part);
                case FORGOTTEN -> named.restoreForgotten(part);
                case ANONYMOUS_WAITER -> anonymous.add(part.varint());
                case VERSION_1_NAMED_WAITER -> addWaiters(round, part.varint(), 1);
                case WAITER -> restoreWaiter(part);
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    @Override
    public int tableBytes() {
        return 768;
    }

    @Override
    public long bytes() {
        return (latecomers == null ? 104 : 232)
                + abortMessage.length()
                + named.bytes()
                + anonymous.bytes()
                + waiterBytes();
    }
}
