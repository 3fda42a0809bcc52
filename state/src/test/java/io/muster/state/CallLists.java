package io.muster.state;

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
        for (Envelope member : members) {
            CallView call = member.call();
            byte[] operation = Arrays.copyOfRange(call.bytes(), call.operationOffset(), call.end());
            boolean isWhole = !Arrays.equals(operation, lastOperation);
            int length = isWhole ? call.end() : call.operationOffset();
            list.add(member.origin(), member.tag(), member.fingerprint(), isWhole, call.bytes(), 0, length);
            lastOperation = operation;
        }
        return list.build();
    }
}
