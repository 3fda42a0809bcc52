package io.muster.objects.simple;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Canonical;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Waiters;
import io.muster.objects.values.ChunkedResult;
import io.muster.objects.values.CommonResults;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Values;
import java.util.Map;

/** One value, which callers can wait for. Null stands for none. */
public final class LiveValue implements LiveObject {
    public static final DeclaredType TYPE = new DeclaredType(
            "value", LiveValue::new, Map.of("get", READS, "set", GROWS, "compare-and-set", GROWS, "await", UPDATES));

    private static final int VALUE = 1;
    private static final int WAITER = 2;
    private static final int PIECE = 3;

    private final Waiters waiters = new Waiters();
    private Object stored = CommonResults.NULL;

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "get" -> {
                arguments.end();
                call.complete(result());
            }
            case "set" -> {
                byte[] value = arguments.value("VALUE");
                arguments.end();
                set(value, call);
                call.complete(CommonResults.NULL);
            }
            case "compare-and-set" -> {
                boolean matches = Canonical.areEqual(arguments.value("EXPECTED"), result());
                byte[] value = arguments.value("VALUE");
                arguments.end();
                if (matches) {
                    set(value, call);
                }
                call.complete(CommonResults.of(matches));
            }
            case "await" -> {
                arguments.end();
                if (isSet()) {
                    call.complete(call.reserveResult(result()));
                } else {
                    int callers = call.takeCallers(Long.MAX_VALUE);
                    waiters.add(call.park(), callers);
                }
            }
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    /** In one of the forms of {@link StoredValues}. */
    public Object stored() {
        return stored;
    }

    private boolean isSet() {
        return StoredValues.tagOf(stored) != Values.NULL;
    }

    private byte[] result() {
        return StoredValues.result(stored);
    }

    private void set(byte[] value, Invocation call) {
        call.reserveResult(waiters.size() == 0 ? 0 : value.length);
        call.reserve(value.length - StoredValues.resultLength(stored));
        stored = StoredValues.of(value);
        if (isSet() && !call.isPartial()) {
            waiters.clear();
            call.wakeAll(value);
        }
    }

    /** Once the last of some partial calls has run. */
    public void wakeIfSet(Context context) {
        if (isSet() && waiters.size() > 0) {
            waiters.clear();
            context.wakeAll(result());
        }
    }

    @Override
    public boolean handsToWaiter(String method) {
        return waiters.size() > 0;
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        waiters.remove(waiter);
        return true;
    }

    @Override
    public Saved save() {
        Object saved = stored;
        RecordRuns records = new RecordRuns();
        if (saved instanceof ChunkedResult chunked && chunked.pieces() > 1) {
            records.add(PIECE, chunked.pieces(), (out, index) -> {
                int section = out.bool(index == 0).beginSection();
                chunked.writeNumberedPiece(out, index);
                out.endSection(section);
            });
        } else {
            records.add(VALUE, 1, (out, index) -> out.blob(StoredValues.result(saved)));
        }
        return records.add(WAITER, waiters.toArray());
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case VALUE -> stored = StoredValues.of(part.blob());
                case PIECE -> restorePiece(part);
                case WAITER -> waiters.add(part.varint());
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    private void restorePiece(ByteReader part) {
        boolean isFirst = part.bool();
        ByteReader piece = part.slice(part.i32());
        if (isFirst) {
            stored = ChunkedResult.readFirstPiece(piece);
        } else if (stored instanceof ChunkedResult chunked) {
            stored = chunked.withPiece(piece);
        } else {
            throw RecordRuns.unknown(PIECE);
        }
    }

    @Override
    public long dataBytes() {
        return StoredValues.weight(stored);
    }

    @Override
    public long bytes() {
        return 40 + StoredValues.heapBytes(stored) + waiters.bytes();
    }
}
