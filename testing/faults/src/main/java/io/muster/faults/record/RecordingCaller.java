package io.muster.faults.record;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client whose calls are recorded. A failure is a result like any other, so its futures complete normally. */
public final class RecordingCaller implements AutoCloseable {
    private final Recorder recorder;
    private final String name;
    private final boolean probe;
    private final Muster muster;
    private final Supplier<Muster> views;

    RecordingCaller(Recorder recorder, String name, boolean probe, Muster muster) {
        this(recorder, name, probe, muster, () -> muster);
    }

    private RecordingCaller(Recorder recorder, String name, boolean probe, Muster muster, Supplier<Muster> views) {
        this.views = views;
        this.recorder = recorder;
        this.name = name;
        this.probe = probe;
        this.muster = muster;
    }

    /** The client itself, for connecting and for checkpoints. */
    public Muster muster() {
        return muster;
    }

    /** The same named client, with a new step key for each call, so that any number may be under way. */
    public RecordingCaller inSteps() {
        AtomicLong steps = new AtomicLong();
        return new RecordingCaller(recorder, name, probe, muster, () -> muster.step("step-" + steps.incrementAndGet()));
    }

    public CompletableFuture<Exchange> send(ModelRequest request) {
        return send(request, null);
    }

    /** For a named client, whose every run gives the same {@code step} at this place in its program. */
    public CompletableFuture<Exchange> send(ModelRequest request, @Nullable String step) {
        String identity = step == null ? null : name + "/" + step;
        long sent = recorder.begin();
        return submit(request, step != null).handle((value, failure) -> {
            Exchange exchange = new Exchange(
                    name, probe, identity, request, sent, recorder.now(), resultOf(request, value, failure));
            recorder.end(exchange);
            return exchange;
        });
    }

    /** Makes a named client's calls as one chain. Each is recorded as lasting as long as the whole. */
    public List<Exchange> chain(List<ModelRequest> requests, Function<ModelRequest, String> step) {
        return chain(requests, 0, step);
    }

    /** As {@link #chain}, with so many of the first calls side by side. */
    public List<Exchange> chain(List<ModelRequest> requests, int sideBySide, Function<ModelRequest, String> step) {
        List<CompletableFuture<Exchange>> exchanges = new ArrayList<>();
        muster.chainAsync(next -> {
            RecordingCaller link = new RecordingCaller(recorder, name, probe, next);
            Consumer<ModelRequest> send = request -> exchanges.add(link.send(request, step.apply(request)));
            next.sideBySide(() -> requests.subList(0, sideBySide).forEach(send));
            requests.subList(sideBySide, requests.size()).forEach(send);
            return exchanges.getLast();
        });
        return exchanges.stream().map(CompletableFuture::join).toList();
    }

    public Exchange call(ModelRequest request) {
        return send(request).join();
    }

    @Override
    public void close() {
        muster.close();
    }

    private static ModelResult resultOf(ModelRequest request, @Nullable Object value, @Nullable Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        ModelResult result = Exchange.resultOf(value, failure, request.isNamedArrival());
        return result.equals(ModelResult.NO_ANSWER)
                        && cause instanceof MusterException told
                        && told.status() != Status.NO_ANSWER
                ? ModelResult.unknownAfter(told.status())
                : result;
    }

    private CompletableFuture<@Nullable Object> submit(ModelRequest request, boolean named) {
        try {
            return SimulatedClient.submit(request, views.get(), named);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
