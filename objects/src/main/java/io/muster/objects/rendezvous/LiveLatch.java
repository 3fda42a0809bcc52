package io.muster.objects.rendezvous;

import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Roster;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A rendezvous of one round, which opens for good once its count has been set and has reached 0. */
public final class LiveLatch extends Rendezvous {
    public static final DeclaredType TYPE = new DeclaredType(
            "latch", LiveLatch::new, Map.of("init", UPDATES, "count-down", UPDATES, "count", READS, "await", UPDATES));

    private static final long ROUND = 0;
    private static final long UNSET = -1;
    private static final int COUNTS = 1;
    private static final int PARTY = 2;
    private static final int WAITER = 3;

    private Roster counted = new Roster();
    private long initial = UNSET;
    private long left = UNSET;

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "init" -> call.complete(CommonResults.of(init(arguments, call)));
            case "count-down" -> call.complete(countDown(arguments, call));
            case "count" -> {
                arguments.end();
                requireCount();
                call.complete(left);
            }
            case "await" -> {
                arguments.end();
                await(ROUND, call);
            }
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private boolean init(Arguments arguments, Context context) {
        long count = arguments.integer("COUNT", 0, Long.MAX_VALUE);
        arguments.end();
        if (initial == count) {
            return false;
        }
        if (initial != UNSET) {
            throw new Refusal(Status.FAILED, "the latch's count was already set to " + initial + ", not " + count);
        }
        initial = count;
        setLeft(count, context);
        return true;
    }

    private long countDown(Arguments arguments, Invocation call) {
        Object party = arguments.hasMore() ? arguments.party() : null;
        arguments.end();
        requireCount();
        if (left == 0 || (party != null && counted.placeOf(party) >= 0)) {
            return left;
        }
        if (party != null) {
            if (counted.size() == Roster.MAX_PARTIES) {
                throw new Refusal(Status.TOO_LARGE, "a latch has at most " + Roster.MAX_PARTIES + " named parties");
            }
            if (left > 1) { // The last one frees them all.
                Roster.reserveFor(party, call);
            }
            counted.add(party);
        }
        setLeft(left - 1, call);
        return left;
    }

    private void requireCount() {
        if (left == UNSET) {
            throw new Refusal(Status.FAILED, "the latch has no count yet: call init first");
        }
    }

    private void setLeft(long count, Context context) {
        left = count;
        if (left == 0) {
            counted = new Roster();
            release(ROUND, CommonResults.NULL, context);
        }
    }

    @Override
    byte @Nullable [] resultOf(long round) {
        return left == 0 ? CommonResults.NULL : null;
    }

    @Override
    public Saved save() {
        RecordRuns records =
                new RecordRuns().add(COUNTS, new ByteWriter().signed(initial).signed(left));
        return counted.save(records, PARTY).add(WAITER, waitersOf(ROUND));
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case COUNTS -> {
                    initial = part.signed();
                    left = part.signed();
                }
                case PARTY -> counted.restore(part);
                case WAITER -> addWaiters(ROUND, part.varint(), 1);
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    @Override
    public long bytes() {
        return 40 + counted.bytes() + waiterBytes();
    }
}
