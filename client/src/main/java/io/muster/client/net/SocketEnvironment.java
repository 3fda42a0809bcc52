package io.muster.client.net;

import io.muster.client.engine.Environment;
import io.muster.client.engine.Link;
import java.util.List;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Not written yet. */
public final class SocketEnvironment implements Environment {
    public SocketEnvironment(List<String> addresses, @Nullable SSLContext tls) {}

    @Override
    public long nanoTime() {
        throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator random() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Link open(String address, Link.Listener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void wakeAt(long nanos, Runnable tick) {
        throw new UnsupportedOperationException();
    }
}
