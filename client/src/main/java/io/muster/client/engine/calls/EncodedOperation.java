package io.muster.client.engine.calls;

import io.muster.protocol.Operation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One method call on one object, as it is sent. Equal ones have the same bytes. */
public final class EncodedOperation implements CallBody {

    public final String type;
    public final String object;
    public final String method;
    public final MethodEffect effect;
    public final boolean isSystem;
    final int length;
    final ChangeScope scope;

    final SplicedBytes encoding;

    EncodedOperation(
            String type, String object, String method, MethodEffect effect, ChangeScope scope, SplicedBytes encoding) {
        this.type = type;
        this.object = object;
        this.method = method;
        this.effect = effect;
        this.scope = scope;
        this.encoding = encoding;
        isSystem = type.charAt(0) == Operation.SYSTEM_PREFIX;
        length = encoding.length();
    }

    @Override
    public long size() {
        return length;
    }

    @Override
    public EncodedOperation current() {
        return this;
    }

    @Override
    public void giveBack() {
        encoding.giveBack();
    }

    @Override
    public boolean isSpoiled() {
        return encoding.isSpoiled();
    }

    /** Ends any loan. Those of a spoiled operation, which is never sent, lack its arrays. */
    public byte[] bytes() {
        giveBack();
        return isSpoiled() ? encoding.out.toArray() : encoding.toArray();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof EncodedOperation that
                        && length == that.length
                        && Arrays.equals(bytes(), that.bytes())
                        && !isSpoiled());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes());
    }

    /** Such as "counter trees add". */
    @Override
    public String toString() {
        return type + " " + object + " " + method;
    }
}
