package io.muster.node.tasks;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Something that a batch holds only for as long as its home keeps asking for it. It runs on its port's thread. */
final class BatchLease {
    /** Well before a group asks the set about the batch, and before it loses its place in the {@link RoomQueue}. */
    private static final long RENEWAL_NANOS = 500_000_000;

    private static final long RETRY_NANOS = 20_000_000;

    private final BatcherPort port;
    private final LongSupplier nanoClock;
    private final Grantor grantor;
    private boolean hasAsked;
    private boolean isAsking;
    private boolean wasRenewed;
    private boolean hasEnded;

    enum Request {
        TAKE,
        RENEW,
        END
    }

    interface Grantor {
        /** Answers on the port's thread, and with false only if the batch must wait. */
        void ask(Request request, Consumer<Boolean> granted);
    }

    BatchLease(BatcherPort port, LongSupplier nanoClock, Grantor grantor) {
        this.port = port;
        this.nanoClock = nanoClock;
        this.grantor = grantor;
    }

    void take(Runnable then) {
        ask(Request.TAKE, granted -> {
            if (granted) {
                keepRenewing();
                then.run();
            } else {
                port.after(RETRY_NANOS, nanoClock, () -> false, () -> take(then));
            }
        });
    }

    void keepRenewing() {
        port.after(RENEWAL_NANOS, nanoClock, () -> hasEnded, () -> {
            wasRenewed = true;
            ask(Request.RENEW, _ -> {
                if (hasEnded) {
                    end();
                } else {
                    keepRenewing();
                }
            });
        });
    }

    boolean wasRenewed() {
        return wasRenewed;
    }

    /** It waits for any renewal, which could otherwise come after it. */
    void end() {
        hasEnded = true;
        if (hasAsked && !isAsking) {
            grantor.ask(Request.END, _ -> {});
        }
    }

    private void ask(Request request, Consumer<Boolean> then) {
        hasAsked = true;
        isAsking = true;
        grantor.ask(request, granted -> {
            isAsking = false;
            then.accept(granted);
        });
    }
}
