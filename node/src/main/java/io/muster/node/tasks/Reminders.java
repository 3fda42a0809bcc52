package io.muster.node.tasks;

import static io.muster.protocol.CallHeader.NO_WAIT_LIMIT;

import io.muster.protocol.ByteWriter;
import io.muster.state.api.Reminder;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Makes the operations that overdue intents ask for, one copy of each at a time. The node thread owns it. */
public final class Reminders {
    private static final long SEARCH_EVERY_MILLIS = 100;
    private static final int MOST_UNDER_WAY = 4096;

    private final BatcherPort port;
    private final Supplier<List<Reminder>> search;
    private final Set<Job> underWay = new HashSet<>();
    private long nextSearchAt;

    private record Job(long namespace, ByteBuffer operation) {}

    public Reminders(BatcherPort port, Supplier<List<Reminder>> search) {
        this.port = port;
        this.search = search;
    }

    public void tick(long now) {
        if (now >= nextSearchAt) {
            nextSearchAt = now + SEARCH_EVERY_MILLIS;
            search.get().forEach(this::make);
        }
    }

    private void make(Reminder reminder) {
        Job job = new Job(reminder.namespace(), ByteBuffer.wrap(reminder.operation()));
        if (underWay.size() < MOST_UNDER_WAY && underWay.add(job)) {
            call(job, reminder.operation(), result -> {
                Object value = SetAddress.isOk(result) ? SetAddress.valueOf(result) : null;
                goOn(job, value instanceof List<?> stages ? stages : List.of());
            });
        }
    }

    private void goOn(Job job, List<?> stages) {
        if (stages.isEmpty() || !(stages.getFirst() instanceof List<?> operations) || operations.isEmpty()) {
            underWay.remove(job);
            return;
        }
        int[] unanswered = {operations.size()};
        boolean[] failed = {false};
        for (Object operation : operations) {
            call(job, (byte[]) operation, result -> {
                failed[0] |= !SetAddress.isOk(result);
                if (--unanswered[0] == 0) {
                    goOn(job, failed[0] ? List.of() : stages.subList(1, stages.size()));
                }
            });
        }
    }

    private void call(Job job, byte[] operation, Consumer<byte[]> then) {
        port.callOnce(job.namespace, NO_WAIT_LIMIT, new ByteWriter().raw(operation), () -> {}, then);
    }
}
