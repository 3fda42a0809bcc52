package io.muster.faults.record;

import io.muster.client.Muster;
import io.muster.simulation.model.Request;
import io.muster.simulation.model.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A client whose calls are recorded. A failure is a result like any other, so its futures complete normally. */
public final class Caller implements AutoCloseable {
    private final Recorder recorder;
    private final String name;
    private final boolean probe;
    private final Muster muster;

    Caller(Recorder recorder, String name, boolean probe, Muster muster) {
        this.recorder = recorder;
        this.name = name;
        this.probe = probe;
        this.muster = muster;
    }

    /** The client itself, for connecting and for checkpoints. */
    public Muster muster() {
        return muster;
    }

    public CompletableFuture<Exchange> send(Request request) {
        return send(request, null);
    }

    /** For a named client, whose every run gives the same {@code step} at this place in its program. */
    public CompletableFuture<Exchange> send(Request request, @Nullable String step) {
        String identity = step == null ? null : name + "/" + step;
        long sent = recorder.begin();
        return submit(request, step != null).handle((value, failure) -> {
            Exchange exchange = new Exchange(
                    name,
                    probe,
                    identity,
                    request,
                    sent,
                    recorder.now(),
                    Exchange.resultOf(value, failure, request.isNamedArrival()));
            recorder.end(exchange);
            return exchange;
        });
    }

    /** Makes a named client's calls as one chain. Each is recorded as lasting as long as the whole. */
    public List<Exchange> chain(List<Request> requests, Function<Request, String> step) {
        return chain(requests, 0, step);
    }

    /** As {@link #chain}, with so many of the first calls side by side. */
    public List<Exchange> chain(List<Request> requests, int sideBySide, Function<Request, String> step) {
        List<CompletableFuture<Exchange>> exchanges = new ArrayList<>();
        muster.chainAsync(next -> {
            Caller link = new Caller(recorder, name, probe, next);
            Consumer<Request> send = request -> exchanges.add(link.send(request, step.apply(request)));
            next.sideBySide(() -> requests.subList(0, sideBySide).forEach(send));
            requests.subList(sideBySide, requests.size()).forEach(send);
            return exchanges.getLast();
        });
        return exchanges.stream().map(CompletableFuture::join).toList();
    }

    public Exchange call(Request request) {
        return send(request).join();
    }

    @Override
    public void close() {
        muster.close();
    }

    private CompletableFuture<@Nullable Object> submit(Request request, boolean named) {
        Object[] arguments = request.arguments().stream().map(Result::encodable).toArray();
        try {
            if (request.isWait()) {
                Muster view = request.hasWaitLimit()
                        ? muster.withWaitLimit(Duration.ofMillis(request.waitLimitMillis()))
                        : muster;
                return view.awaitAsync(request.type(), request.name(), request.method(), arguments);
            }
            return request.isRead() && !named
                    ? muster.readAsync(request.type(), request.name(), request.method(), arguments)
                    : muster.callAsync(request.type(), request.name(), request.method(), arguments);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
