package io.muster.objects.simple;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.CommonResults;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.util.Map;

/** A worker's saved state. A run of the worker that has fallen behind cannot move it back. */
public final class LiveCheckpoint implements LiveObject {
    public static final DeclaredType TYPE =
            new DeclaredType("checkpoint", LiveCheckpoint::new, Map.of("save", GROWS, "get", READS));

    private long sequence = -1;
    private Object stored = CommonResults.NULL;

    private LiveCheckpoint() {}

    /** The number that it was saved with, or -1. */
    public long sequence() {
        return sequence;
    }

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
                call.complete(StoredValues.result(stored));
            }
            case "save" -> {
                long offered = arguments.integer("SEQUENCE", 0, Long.MAX_VALUE);
                byte[] state = arguments.value("STATE");
                arguments.end();
                if (offered >= sequence) {
                    ByteWriter pair = CommonResults.begin(state.length + 24)
                            .u8(Values.LIST)
                            .varint(2);
                    CommonResults.copyValue(state, pair.u8(Values.LONG).signed(offered));
                    call.reserve(pair.size() - StoredValues.resultLength(stored));
                    sequence = offered;
                    stored = StoredValues.of(pair.toArray());
                }
                call.complete(CommonResults.NULL);
            }
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    @Override
    public Saved save() {
        long savedSequence = sequence;
        Object saved = stored;
        return out -> {
            out.signed(savedSequence).blob(StoredValues.result(saved));
            return false;
        };
    }

    @Override
    public void restore(ByteReader part) {
        sequence = part.signed();
        stored = StoredValues.of(part.blob());
    }

    @Override
    public long bytes() {
        return 32 + StoredValues.heapBytes(stored);
    }
}
