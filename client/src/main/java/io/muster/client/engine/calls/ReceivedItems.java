package io.muster.client.engine.calls;

import java.lang.ref.WeakReference;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The items that a thread holds, beside which a named client makes no numbered change. Call it with no engine's lock held. */
public final class ReceivedItems {
    private static final AtomicLong SERIALS = new AtomicLong();
    private static final ThreadLocal<ReceivedItems> OF_THREAD = ThreadLocal.withInitial(ReceivedItems::new);

    private final Set<Receipt> receipts = new HashSet<>();
    private int sweepAt;

    private ReceivedItems() {}

    public static final class Receipt {
        private final long serial = nextSerial();
        private final WeakReference<Request.Owner> holder;
        private final String queue;
        private final long lease;

        public Receipt(Request.Owner holder, String queue, long lease) {
            this.holder = new WeakReference<>(holder);
            this.queue = queue;
            this.lease = lease;
        }

        private boolean isOver() {
            Request.Owner client = holder.get();
            return client == null || !client.holds(queue, lease);
        }
    }

    /** Puts the making of clients and the receiving of items in order. */
    public static long nextSerial() {
        return SERIALS.incrementAndGet();
    }

    /** A client that was made after an item came may be named after it, and its rerun then has the same item. */
    public static @Nullable String queueHeldSince(long serial) {
        Set<Receipt> receipts = OF_THREAD.get().receipts;
        if (receipts.isEmpty()) {
            return null;
        }
        receipts.removeIf(Receipt::isOver);
        return receipts.stream()
                .filter(receipt -> receipt.serial > serial)
                .map(receipt -> receipt.queue)
                .findAny()
                .orElse(null);
    }

    static void add(Receipt receipt) {
        ReceivedItems own = OF_THREAD.get();
        if (own.receipts.size() >= own.sweepAt) {
            own.receipts.removeIf(Receipt::isOver);
            own.sweepAt = 2 * own.receipts.size() + 16;
        }
        own.receipts.add(receipt);
    }

    static void remove(Receipt receipt) {
        OF_THREAD.get().receipts.remove(receipt);
    }
}
