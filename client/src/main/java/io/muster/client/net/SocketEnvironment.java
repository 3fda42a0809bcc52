package io.muster.client.net;

import io.muster.client.MusterException;
import io.muster.client.engine.calls.Environment;
import io.muster.client.engine.calls.Link;
import io.muster.client.engine.calls.Suspects;
import io.muster.protocol.net.HostResolver;
import io.muster.protocol.net.Tls;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Real time and sockets for one client, on one of the process's I/O threads. */
public final class SocketEnvironment implements Environment {
    private static final Suspects SUSPECTS = new Suspects();

    private final @Nullable Supplier<Tls> tls;
    private final HostResolver names;
    private final RandomGenerator random =
            new SplittableRandom(ThreadLocalRandom.current().nextLong());
    private final Loop loop = Loop.next();
    private final Alarms.Alarm alarm = new Alarms.Alarm();

    /** Throws {@link IllegalArgumentException} if an address is not of the form HOST:PORT. */
    public SocketEnvironment(List<String> addresses, @Nullable Supplier<Tls> tls) {
        this(addresses, tls, HostResolver.SYSTEM);
    }

    SocketEnvironment(List<String> addresses, @Nullable Supplier<Tls> tls, HostResolver names) {
        for (String address : addresses) {
            Endpoint.parse(address);
        }
        this.tls = tls;
        this.names = names;
    }

    @Override
    public long nanoTime() {
        return Loop.now();
    }

    @Override
    public int nonce() {
        return Entropy.SOURCE.nextInt();
    }

    /** It reads the kernel's generator, which is reseeded in a clone. It takes 25 ms to load, so only when needed. */
    private static final class Entropy {
        static final SecureRandom SOURCE = new SecureRandom();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Link open(String address, Link.Listener listener) {
        return SocketLink.open(address, tls == null ? null : tls.get(), names, loop, listener);
    }

    @Override
    public boolean hasSpareSockets() {
        return OpenSockets.areFew();
    }

    @Override
    public boolean leavesWills() {
        return hasSpareSockets();
    }

    @Override
    public void wakeAt(long nanos, Runnable tick) {
        loop.wakeAt(alarm, nanos, tick);
    }

    @Override
    public Environment another() {
        return new SocketEnvironment(List.of(), tls, names);
    }

    @Override
    public Suspects suspects() {
        return SUSPECTS;
    }

    @Override
    public void report(MusterException failure) {
        System.getLogger("io.muster.client").log(System.Logger.Level.WARNING, failure.getMessage());
    }

    @Override
    public boolean mayBlock() {
        return !(Thread.currentThread() instanceof Loop);
    }
}
