package io.muster.node.wire;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import java.util.List;

/** A call that a node makes itself. It has no record, so it may run more than once. */
public record SystemCall(String type, String name, String method, List<?> arguments, boolean logged) {
    public ByteWriter write(ByteWriter out) {
        CallHeader.unrecorded(out, logged ? CallHeader.LOGGED : 0, CallHeader.DEFAULT_NAMESPACE);
        Operation.begin(out, type, name, method);
        arguments.forEach(argument -> Values.write(out, argument));
        return out;
    }
}
