package io.muster.client;

import io.muster.client.engine.calls.Request.Kind;
import io.muster.client.types.Contract;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A handle on an object whose type was deployed from a jar. */
public final class OwnObject<T> extends SharedObject {
    private final Class<T> type;
    private final Contract contract;

    OwnObject(Caller caller, Class<T> type, String name) {
        super(caller, Contract.of(type).name(), name);
        this.type = type;
        contract = Contract.of(type);
    }

    /** The object behind its interface. Each method blocks until it has run in the cluster. */
    public T proxy() {
        return contract.proxy(type, call -> block(() -> submit(call)));
    }

    /** Starts one call, as in {@code callAsync(split -> split.best())}. The function must return that call's result. */
    public <R> CompletableFuture<R> callAsync(Function<T, R> call) {
        return submit(contract.capture(type, call));
    }

    /** Starts one call of a method that returns nothing. */
    public CompletableFuture<?> runAsync(Consumer<T> call) {
        return callAsync(object -> {
            call.accept(object);
            return null;
        });
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // The conversion is to the method's own return type.
    private <R> CompletableFuture<R> submit(Contract.Call call) {
        Contract.Signature signature = call.signature();
        Kind kind = signature.blocking() ? Kind.WAIT : signature.readOnly() ? Kind.READ : Kind.CHANGE;
        Function<Object, R> convert = value -> (R) signature.result().fromValue(value);
        return caller.submit(caller.request(kind, convert, contract.name(), name(), call.method(), call.arguments()));
    }
}
