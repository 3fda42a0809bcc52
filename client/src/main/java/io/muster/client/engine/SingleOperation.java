package io.muster.client.engine;

import org.jspecify.annotations.Nullable;

/** The payload of an ordinary call. It keeps no result, since its first ends the call. */
record SingleOperation(EncodedOperation operation) implements Payload {
    static final SingleOperation NONE = of("no", "such", "call");

    static SingleOperation of(String type, String name, String method, @Nullable Object... arguments) {
        return new SingleOperation(Operations.of(type, name, method, arguments));
    }

    @Override
    public int length() {
        return 1;
    }

    @Override
    public long bytes() {
        return operation.length;
    }

    @Override
    public EncodedOperation operation(int index) {
        return operation;
    }

    @Override
    public String describe() {
        return operation.toString();
    }
}
