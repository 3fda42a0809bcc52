package io.muster.client.engine;

import io.muster.protocol.Operation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One method call on one object, as it is sent. Equal ones have the same bytes. */
final class EncodedOperation implements CallBody {

    final String type;
    final String object;
    final String method;
    final MethodEffect effect;
    final boolean isSystem;
    final int length;

    final SplicedBytes encoding;

    EncodedOperation(String type, String object, String method, MethodEffect effect, SplicedBytes encoding) {
        this.type = type;
        this.object = object;
        this.method = method;
        this.effect = effect;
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
    byte[] bytes() {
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
