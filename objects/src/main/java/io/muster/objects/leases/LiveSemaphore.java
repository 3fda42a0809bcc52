package io.muster.objects.leases;

import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Map;
import java.util.UUID;

/** A fair semaphore. Its permits are set once, and requests wait until they are. */
public final class LiveSemaphore extends Lessor {
    public static final DeclaredType TYPE = new DeclaredType(
            LeaseCalls.SEMAPHORE,
            () -> new LiveSemaphore(0),
            Map.of(
                    "init",
                    UPDATES,
                    "available",
                    READS,
                    "acquire",
                    UPDATES,
                    "renew",
                    SHRINKS,
                    "release",
                    SHRINKS,
                    LeaseCalls.LET_GO,
                    SHRINKS));

    private static final int PERMITS = LeaseTable.LEASE + 1;

    private long permits;
    private long held;

    /** It has 0 permits until they are set. */
    public LiveSemaphore(long permits) {
        this.permits = permits;
    }

    /** Takes over a lease that an earlier release granted. An expiry of {@code Long.MAX_VALUE} never comes. */
    public void adopt(long number, long amount, long expiry) {
        restoreLease(new LeaseEntry(null, 0, number, amount, expiry, true));
    }

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "init" -> call.complete(CommonResults.of(init(arguments, call)));
            case "available" -> {
                arguments.end();
                call.complete(Math.max(0, permits - held)); // An earlier release could lend a permit twice.
            }
            case "acquire" -> acquire(arguments, call);
            case "renew" -> renew(arguments, call);
            case "release" -> release(arguments, call);
            case LeaseCalls.LET_GO -> letGo(arguments, call);
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private boolean init(Arguments arguments, Context context) {
        long count = arguments.integer("PERMITS", 1, Long.MAX_VALUE);
        arguments.end();
        if (permits == count) {
            return false;
        }
        if (permits != 0) {
            throw new Refusal(Status.FAILED, "the semaphore already has " + permits + " permits, not " + count);
        }
        permits = count;
        for (LeaseEntry request : leases.line()) {
            if (request.amount() > permits) {
                leases.remove(request);
                context.wake(request.waiter(), tooMany(request.amount()).result());
            }
        }
        serve(context);
        return true;
    }

    private void acquire(Arguments arguments, Invocation call) {
        UUID key = newKey(arguments);
        long wanted = arguments.integer("N", 1, Long.MAX_VALUE);
        endAfterLostGrant(arguments, call);
        if (permits != 0 && wanted > permits) {
            throw tooMany(wanted);
        }
        if (leases.size() > 0 && call.rules().chargesPermitLeases()) { // The first may guard what frees room.
            call.reserveFootprint(LeaseTable.HEAP_BYTES_PER_LEASE);
        }
        request(key, wanted, call);
    }

    private Refusal tooMany(long wanted) {
        return new Refusal(Status.FAILED, "the semaphore has only " + permits + " permits, so never " + wanted);
    }

    @Override
    boolean hasFree(long amount) {
        return amount <= permits - held;
    }

    @Override
    void handOut(LeaseEntry lease) {
        held += lease.amount();
    }

    @Override
    void takeBack(LeaseEntry lease) {
        held -= lease.amount();
    }

    @Override
    byte[] resultOfGrant(long number) {
        return Values.result(number);
    }

    @Override
    public Saved save() {
        return leases.save().add(PERMITS, new long[] {permits});
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case LeaseTable.LAST_NUMBER -> startAbove(part.varint());
                case LeaseTable.LAST_DELETED -> leases.lastDeleted = part.varint();
                case LeaseTable.LEASE -> restoreLease(LeaseEntry.read(part));
                case PERMITS -> permits = part.varint();
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    private void restoreLease(LeaseEntry lease) {
        leases.add(lease);
        if (lease.isGranted()) {
            handOut(lease);
        }
    }

    @Override
    public long bytes() {
        return 32 + leases.heapBytes();
    }
}
