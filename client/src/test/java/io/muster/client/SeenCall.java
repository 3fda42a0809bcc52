package io.muster.client;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;

/** A CALL frame, or one call of a CHAIN frame, as a node reads it. */
record SeenCall(long requestId, CallView view, List<Object> arguments, boolean besideNext) {
    static SeenCall read(ByteReader body) {
        return of(body.varint(), body.raw(body.remaining()), false);
    }

    static List<SeenCall> readChain(ByteReader body) {
        long requestId = body.varint();
        List<SeenCall> calls = new ArrayList<>();
        while (body.hasMore()) {
            int length = body.i32();
            calls.add(of(requestId, body.raw(length & ~Frames.BESIDE_NEXT), length < 0));
        }
        return calls;
    }

    private static SeenCall of(long requestId, byte[] bytes, boolean besideNext) {
        CallView view = new CallView().wrap(bytes, 0, bytes.length);
        List<Object> arguments = new ArrayList<>();
        ByteReader in = new ByteReader(bytes, view.argumentsOffset(), view.argumentsLength());
        while (in.hasMore()) {
            arguments.add(Values.read(in));
        }
        return new SeenCall(requestId, view, arguments, besideNext);
    }

    /** Such as "counter trees add [1]". */
    String operation() {
        return view.type() + " " + view.name() + " " + view.method() + " " + arguments;
    }

    /** Such as "id7#1", "ada#3", "ada/claim" or "unrecorded". */
    String identity() {
        return switch (view.kind()) {
            case CallHeader.GENERATED ->
                "id" + LittleEndian.getLong(view.bytes(), view.client().offset()) + "#" + view.sequence();
            case CallHeader.NAMED, CallHeader.NUMBERED -> view.client() + "#" + view.sequence();
            case CallHeader.STEP -> view.client() + "/" + view.step();
            default -> "unrecorded";
        };
    }
}
