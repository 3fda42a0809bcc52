package io.muster.client.net;

import io.muster.client.engine.calls.Link;
import io.muster.client.engine.calls.SplicedBytes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import io.muster.protocol.net.HostResolver;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A link to a name, which becomes the link to whichever of its addresses first sends a welcome. A mere connection does
 * not win, since a frozen or starting node accepts those too. Addresses are tried in waves that double in size, and
 * one that fails is replaced at once.
 *
 * <p>The race is run on the loop's thread. The lock guards only what the engine's calls touch.
 */
final class RacingLink implements Link {
    /** After this the engine is free to try other addresses, while the look-up runs on. */
    private static final Duration LOOKUP_PATIENCE = Duration.ofMillis(200);

    private static final long WAVE_NANOS = Duration.ofMillis(250).toNanos();

    /** How long a refusal is held back in the hope that a silent address will do better. */
    private static final int WAVES_AFTER_REFUSAL = 4;

    private final Endpoint name;
    private final HostResolver names;
    private final BiFunction<InetAddress, Listener, Link> opener;
    private final Loop loop;
    private final Listener listener;
    private final Alarms.Alarm alarm = new Alarms.Alarm();
    private final Set<InetAddress> known = new HashSet<>();
    private final Queue<InetAddress> untried = new ArrayDeque<>();
    private final List<Contender> running = new ArrayList<>();
    private final List<byte[]> greeting = new ArrayList<>();
    private volatile @Nullable Link winner;
    private volatile boolean closed;
    private @Nullable Runnable refusal;
    private int wavesSinceRefusal;

    private RacingLink(
            Endpoint name,
            HostResolver names,
            BiFunction<InetAddress, Listener, Link> opener,
            Loop loop,
            Listener listener) {
        this.name = name;
        this.names = names;
        this.opener = opener;
        this.loop = loop;
        this.listener = listener;
    }

    static Link open(
            Endpoint name,
            HostResolver names,
            BiFunction<InetAddress, Listener, Link> opener,
            Loop loop,
            Listener listener) {
        RacingLink link = new RacingLink(name, names, opener, loop, listener);
        link.lookUp();
        return link;
    }

    /** Before a welcome, the engine sends only its hello, which every contender may have. */
    @Override
    public boolean send(byte[] frame, boolean alone) {
        Link won = winner;
        if (won != null) {
            return won.send(frame, alone);
        }
        synchronized (this) {
            greeting.add(frame);
            running.forEach(contender -> contender.link.send(frame, alone));
        }
        return true;
    }

    @Override
    public boolean send(SplicedBytes frame, boolean alone) {
        Link won = winner;
        return won == null ? Link.super.send(frame, alone) : won.send(frame, alone);
    }

    @Override
    public synchronized void close() {
        closed = true;
        running.forEach(contender -> contender.link.close());
    }

    private boolean isOver() {
        return closed || winner != null;
    }

    private void lookUp() {
        var unused = names.lookUp(name.host(), LOOKUP_PATIENCE)
                .whenCompleteAsync(
                        (addresses, failure) -> {
                            if (failure == null) {
                                addresses.stream().filter(known::add).forEach(untried::add);
                                startWave();
                            } else {
                                listener.closed(String.valueOf(failure.getMessage()));
                            }
                        },
                        loop::execute);
    }

    private void startWave() {
        start(running.size() + 1);
        if (!isOver()) {
            loop.wakeAt(alarm, Loop.now() + WAVE_NANOS, this::onWaveDue);
        }
    }

    private void onWaveDue() {
        if (isOver()) {
            return;
        }
        if (!untried.isEmpty()) {
            startWave();
        } else if (refusal != null && ++wavesSinceRefusal >= WAVES_AFTER_REFUSAL) {
            giveUp(refusal);
        } else {
            lookUp(); // The name may have moved on from addresses that are silent.
        }
    }

    private synchronized void start(int count) {
        for (int i = 0; i < count && !untried.isEmpty() && !isOver(); i++) {
            Contender contender = new Contender(untried.remove());
            running.add(contender);
            greeting.forEach(frame -> contender.link.send(frame, true));
        }
    }

    private synchronized void win(Contender contender) {
        running.stream().filter(other -> !other.equals(contender)).forEach(other -> other.link.close());
        running.retainAll(List.of(contender));
        winner = contender.link;
    }

    /** {@code report} tells the engine what became of the contender, which matters only if no other wins. */
    private void lose(Contender contender, boolean refused, Runnable report) {
        synchronized (this) {
            if (isOver() || !running.remove(contender)) {
                return;
            }
        }
        contender.link.close();
        if (refused) {
            refusal = report;
        }
        start(1);
        if (running.isEmpty()) {
            giveUp(refusal == null ? report : refusal);
        }
    }

    private void giveUp(Runnable report) {
        close();
        report.run();
    }

    private final class Contender implements Listener {
        private static final int TYPE_OFFSET = Integer.BYTES;

        final InetAddress address;
        final Link link;
        private final ByteWriter heard = new ByteWriter();

        Contender(InetAddress address) {
            this.address = address;
            link = opener.apply(address, this);
        }

        @Override
        public void received(byte[] bytes, int offset, int length) {
            if (hasWon()) {
                listener.received(bytes, offset, length);
                return;
            }
            heard.raw(bytes, offset, length);
            if (isOver() || heard.size() <= TYPE_OFFSET || !running.contains(this)) {
                return;
            }
            byte[] first = heard.toArray();
            int size = LittleEndian.getInt(first, 0);
            int type = first[TYPE_OFFSET];
            if ((type != Frames.WELCOME && type != Frames.GOODBYE) || size < 1 || size > Frames.MAX_HELLO_BYTES) {
                lose(this, false, () -> listener.closed("it does not speak Muster's protocol"));
            } else if (first.length >= TYPE_OFFSET + size) {
                Runnable passOn = () -> listener.received(first, 0, first.length);
                if (type == Frames.WELCOME && isOurs(new ByteReader(first, TYPE_OFFSET + 1, size - 1))) {
                    listener.resolved(name.at(address));
                    win(this);
                    passOn.run();
                } else {
                    lose(this, true, passOn);
                }
            }
        }

        /** A stale address may have gone to a node of another cluster. */
        private boolean isOurs(ByteReader welcome) {
            try {
                return welcome.varint() == Frames.VERSION && listener.accepts(welcome.text());
            } catch (MalformedException e) {
                return false;
            }
        }

        @Override
        public void progressed() {
            if (hasWon()) {
                listener.progressed();
            }
        }

        @Override
        public void drained() {
            if (hasWon()) {
                listener.drained();
            }
        }

        @Override
        public void closed(String reason) {
            end(false, () -> listener.closed(reason));
        }

        @Override
        public void rejected(String reason) {
            end(true, () -> listener.rejected(reason));
        }

        /** A failed write may be reported on any loop's thread. */
        private void end(boolean refused, Runnable report) {
            loop.execute(() -> {
                if (hasWon()) {
                    report.run();
                } else {
                    lose(this, refused, report);
                }
            });
        }

        @SuppressWarnings("ReferenceEquality")
        private boolean hasWon() {
            Link won = winner;
            return won != null && won == link;
        }
    }
}
