package io.muster.state;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.records.CallList;
import io.muster.state.records.Envelope;
import java.util.Arrays;
import java.util.List;

/** Makes lists of calls that each fill an array from its start. */
final class CallLists {
    private CallLists() {}

    static CallList of(List<Envelope> members) {
        CallList.Builder list = new CallList.Builder();
        byte[] lastOperation = {};
        Envelope last = null;
        for (Envelope member : members) {
            CallView call = member.call();
            boolean sharesHeader = last != null && differsOnlyInName(last, member);
            last = member;
            if (sharesHeader) {
                byte[] end = new ByteWriter().blob(call.client().toArray()).toArray();
                list.addNames(new ByteReader(new byte[0]), new ByteReader(end), 1);
                continue;
            }
            byte[] operation = Arrays.copyOfRange(call.bytes(), call.operationOffset(), call.end());
            boolean isWhole = !Arrays.equals(operation, lastOperation);
            int length = isWhole ? call.end() : call.operationOffset();
            list.add(member.origin(), member.tag(), member.fingerprint(), isWhole, call.bytes(), 0, length);
            lastOperation = operation;
        }
        return list.build();
    }

    private static boolean differsOnlyInName(Envelope last, Envelope next) {
        return next.tag() == last.tag() + 1
                && next.origin() == last.origin()
                && next.fingerprint() == last.fingerprint()
                && hasShortName(last.call())
                && hasShortName(next.call())
                && Arrays.equals(withoutName(last.call()), withoutName(next.call()));
    }

    private static boolean hasShortName(CallView call) {
        return call.kind() == CallHeader.NUMBERED && call.client().length() <= Byte.MAX_VALUE;
    }

    private static byte[] withoutName(CallView call) {
        int end = call.client().offset() + call.client().length();
        return new ByteWriter()
                .raw(call.bytes(), 0, call.client().offset() - 1)
                .raw(call.bytes(), end, call.end() - end)
                .toArray();
    }
}
