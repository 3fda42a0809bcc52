package io.muster.faults.load;

import io.muster.faults.record.RecordingCaller;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Parties, each with its own connection, at one barrier that the last of them keeps shut for as long as we like. */
public final class Crowd {
    private final List<RecordingCaller> parties;
    private final ModelRequest arrival;
    private final List<CompletableFuture<Exchange>> arrivals = new ArrayList<>();

    public Crowd(String gate, List<RecordingCaller> parties) {
        this.parties = parties;
        arrival = Shape.arrive(gate, parties.size());
    }

    public String barrier() {
        return arrival.name();
    }

    public void arriveAllButOne() {
        arrivals.clear();
        parties.subList(1, parties.size()).forEach(party -> arrivals.add(party.send(arrival)));
    }

    /** Asks the barrier itself. */
    public boolean isOneShort() {
        return parties.getFirst().call(Shape.lookAfter(arrival)).result().value() instanceof Map<?, ?> status
                && Long.valueOf(parties.size() - 1L).equals(status.get("waiting"));
    }

    public void arriveLast() {
        arrivals.add(parties.getFirst().send(arrival));
    }

    public CompletableFuture<?> firstRelease() {
        return CompletableFuture.anyOf(arrivals.toArray(CompletableFuture<?>[]::new));
    }

    public boolean isReleased() {
        return arrivals.stream()
                .allMatch(arrival -> arrival.isDone() && arrival.join().isOk());
    }

    /** The instant on the record's clock. */
    public long lastRelease() {
        return arrivals.stream()
                .mapToLong(arrival -> arrival.join().answered())
                .max()
                .orElseThrow();
    }
}
