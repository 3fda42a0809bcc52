package io.muster.objects.simple;

import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Map;

/** A long that starts at 0 and never wraps round. */
public final class LiveCounter implements LiveObject {
    public static final DeclaredType TYPE = new DeclaredType(
            "counter",
            LiveCounter::new,
            Map.of(
                    "get",
                    READS,
                    "set",
                    UPDATES,
                    "add",
                    UPDATES,
                    "get-and-add",
                    UPDATES,
                    "compare-and-set",
                    UPDATES,
                    "claim",
                    UPDATES));

    private long value;

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        long old = value;
        switch (call.method()) {
            case "add" -> add(arguments, call, true);
            case "get-and-add" -> add(arguments, call, false);
            case "get" -> {
                arguments.end();
                call.complete(value);
            }
            case "set" -> {
                long wanted = arguments.integer("VALUE");
                arguments.end();
                value = wanted;
                call.complete(old);
            }
            case "compare-and-set" -> {
                long expected = arguments.integer("EXPECTED");
                long wanted = arguments.integer("VALUE");
                arguments.end();
                value = old == expected ? wanted : old;
                call.complete(CommonResults.of(old == expected));
            }
            case "claim" -> claim(arguments, call);
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private void add(Arguments arguments, Invocation call, boolean givesSum) {
        long amount = arguments.integer("N");
        arguments.end();
        if (overflows(amount)) {
            throw new Refusal(Status.OVERFLOW, value + " + " + amount + " does not fit 64 bits");
        }
        boolean fitsForAll = amount == (int) amount && !overflows(amount * Integer.MAX_VALUE);
        call.completeEach(givesSum ? value + amount : value, amount);
        value += amount * call.takeCallers(fitsForAll ? Integer.MAX_VALUE : 1);
    }

    private boolean overflows(long amount) {
        return amount > 0 ? value > Long.MAX_VALUE - amount : value < Long.MIN_VALUE - amount;
    }

    private void claim(Arguments arguments, Invocation call) {
        long wanted = arguments.integer("N", 1, Long.MAX_VALUE);
        long limit = arguments.integer("LIMIT");
        arguments.end();
        long first = value;
        long left = first >= limit ? 0 : limit - first; // Unsigned: from a negative value it can pass Long.MAX_VALUE.
        long count = Long.compareUnsigned(left, wanted) < 0 ? left : wanted;
        // Only a pair of ints is short enough for a crowd.
        if (first != (int) first || count != (int) count) {
            value += count;
            call.complete(Values.result(new long[] {first, count}));
            return;
        }
        value += count
                * call.takeCallers(
                        count == 0
                                ? Long.MAX_VALUE
                                : Math.max(1, (Math.min(limit, Integer.MAX_VALUE) - first) / count));
        call.completeEach(caller -> Values.result(new long[] {first + caller * count, count}));
    }

    @Override
    public long touch(int depth) {
        return value;
    }

    @Override
    public Saved save() {
        long saved = value;
        return out -> {
            out.signed(saved);
            return false;
        };
    }

    @Override
    public void restore(ByteReader part) {
        value = part.signed();
    }

    @Override
    public long bytes() {
        return 24;
    }
}
