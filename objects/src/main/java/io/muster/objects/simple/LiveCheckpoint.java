package io.muster.objects.simple;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;

import io.muster.objects.compat.LogRules;
import io.muster.objects.compat.OldCheckpoints;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallNumber;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.Map;

/** A worker's saved state. A run of the worker that has fallen behind cannot move it back. */
public final class LiveCheckpoint implements LiveObject {
    public static final DeclaredType TYPE = new DeclaredType(
            "checkpoint",
            LiveCheckpoint::new,
            Map.of(TurnCalls.STORE, GROWS, TurnCalls.LOAD, READS, "save", GROWS, "get", READS));

    private long sequence = -1;

    /** Counts the checkpoints at one number. It is 0 unless the state came by {@code store}. */
    private long serial;

    private Object stored = CommonResults.NULL;

    private LiveCheckpoint() {}

    /** The number of the first call after it, or 0. */
    public long floor(LogRules rules) {
        boolean isOfFirstRelease = 1 < sequence && sequence < OldCheckpoints.FIRST_RELEASE;
        return isOfFirstRelease && rules.heedsCheckpointsOfFirstRelease()
                ? OldCheckpoints.FIRST_RELEASE + sequence
                : floor();
    }

    /** The same, but 0 for a checkpoint of release 0.1.0, which saved numbers below the limit. */
    private long floor() {
        return Math.max(CallNumber.LIMIT, sequence) - CallNumber.LIMIT;
    }

    /** The same for chosen numbers, of which the checkpoints of releases before 0.5.0 said nothing. */
    public long floorOfChosenNumbers() {
        return serial > 0 ? floor() : 0;
    }

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case TurnCalls.STORE -> call.complete(Values.result(store(call, arguments)));
            case TurnCalls.LOAD -> {
                arguments.end();
                byte[] result = StoredValues.result(stored);
                call.complete(
                        serial > 0 || sequence < 0 ? result : OldCheckpoints.convert(result, floor(call.rules())));
            }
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
                    serial = 0;
                    stored = StoredValues.of(pair.toArray());
                }
                call.complete(CommonResults.NULL);
            }
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private boolean store(Invocation call, Arguments arguments) {
        long number = arguments.integer("NUMBER", 1, CallNumber.LIMIT - 1);
        long offeredSerial = arguments.integer("SERIAL", 1, Long.MAX_VALUE);
        byte[] keys = arguments.bytes("KEYS");
        byte[] state = arguments.value("STATE");
        arguments.end();
        if (keys.length % Long.BYTES != 0) {
            throw arguments.bad("KEYS must have 8 bytes for each key");
        }
        long floor = floor(call.rules());
        if (number < floor || (number == floor && offeredSerial < serial)) {
            return false;
        }
        // Nothing in two runs' states or keys says which is further on, so only a run that has had this one may replace
        // it.
        if (number == floor && offeredSerial - 1 != serial && call.rules().replacesOnlyKnownCheckpoints()) {
            return offeredSerial == serial && hasState(state);
        }
        ByteWriter all = CommonResults.begin(keys.length + state.length + 48)
                .u8(Values.LIST)
                .varint(4);
        all.u8(Values.LONG).signed(number).u8(Values.LONG).signed(offeredSerial);
        CommonResults.copyValue(state, all.u8(Values.BYTES).blob(keys));
        if (all.size() > Limits.MAX_PAYLOAD_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "a checkpoint of " + all.size() + " bytes could not be loaded again");
        }
        call.reserve(all.size() - StoredValues.resultLength(stored));
        sequence = CallNumber.LIMIT + number;
        serial = offeredSerial;
        stored = StoredValues.of(all.toArray());
        return true;
    }

    private boolean hasState(byte[] state) {
        ByteReader list = CommonResults.valueOf(StoredValues.result(stored));
        list.u8();
        list.varint();
        Values.read(list); // NUMBER
        Values.read(list); // SERIAL
        Values.read(list); // KEYS
        ByteReader offered = CommonResults.valueOf(state);
        return Arrays.equals(
                list.array(),
                list.position(),
                list.position() + list.remaining(),
                state,
                offered.position(),
                state.length);
    }

    @Override
    public Saved save() {
        long savedSerial = serial;
        long savedSequence = sequence;
        Object saved = stored;
        return out -> {
            out.signed(savedSequence).blob(StoredValues.result(saved));
            if (savedSerial > 0) {
                out.varint(savedSerial);
            }
            return false;
        };
    }

    @Override
    public void restore(ByteReader part) {
        sequence = part.signed();
        stored = StoredValues.of(part.blob());
        serial = part.hasMore() ? part.varint() : 0;
    }

    @Override
    public long bytes() {
        return 32 + StoredValues.heapBytes(stored);
    }
}
