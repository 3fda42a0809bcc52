package io.muster.integration;

import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Link;
import io.muster.client.net.SocketEnvironment;
import io.muster.protocol.Frames;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Real sockets for a client that is killed just after it has sent so many calls, its own included. That call still reaches
 * its node, but the client hears and sends nothing more. This is much quicker than starting a process for each death.
 */
final class DoomedProcess implements Environment {
    private final Environment real = new SocketEnvironment(List.of(), null);
    private final AtomicInteger callsLeft;
    private final Thread program;

    /** The thread that makes it runs the program, and is interrupted at its death. */
    DoomedProcess(int calls) {
        this(new AtomicInteger(calls), Thread.currentThread());
    }

    private DoomedProcess(AtomicInteger callsLeft, Thread program) {
        this.callsLeft = callsLeft;
        this.program = program;
    }

    boolean isDead() {
        return callsLeft.get() <= 0;
    }

    @Override
    public Link open(String address, Link.Listener listener) {
        return new DoomedLink(address, listener);
    }

    @Override
    public Environment another() {
        return new DoomedProcess(callsLeft, program);
    }

    @Override
    public long nanoTime() {
        return real.nanoTime();
    }

    @Override
    public int nonce() {
        return real.nonce();
    }

    @Override
    public RandomGenerator random() {
        return real.random();
    }

    @Override
    public void wakeAt(long nanos, Runnable tick) {
        real.wakeAt(nanos, tick);
    }

    /** So closing does not wait for releases that will never be sent. */
    @Override
    public boolean mayBlock() {
        return !isDead() && real.mayBlock();
    }

    private final class DoomedLink implements Link, Link.Listener {
        private final Listener listener;
        private final Link socket;

        DoomedLink(String address, Listener listener) {
            this.listener = listener;
            socket = real.open(address, this);
        }

        @Override
        public boolean send(byte[] frame, boolean alone) {
            if (isDead()) {
                return true;
            }
            boolean takesMore = socket.send(frame, true);
            int type = frame[Integer.BYTES];
            if ((type == Frames.CALL || type == Frames.CHAIN) && callsLeft.decrementAndGet() == 0) {
                program.interrupt();
            }
            return takesMore;
        }

        @Override
        public void close() {
            socket.close();
        }

        @Override
        public void received(byte[] bytes, int offset, int length) {
            if (!isDead()) {
                listener.received(bytes, offset, length);
            }
        }

        @Override
        public void progressed() {
            listener.progressed();
        }

        @Override
        public void drained() {
            listener.drained();
        }

        @Override
        public void closed(String reason) {
            listener.closed(reason);
        }

        @Override
        public void rejected(String reason) {
            listener.rejected(reason);
        }
    }
}
