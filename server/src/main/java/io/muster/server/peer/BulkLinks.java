package io.muster.server.peer;

import io.muster.node.env.Lane;
import io.muster.protocol.Payload;
import io.muster.server.net.EventThread;
import io.muster.server.net.Transport;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The links of the bulk lane, on threads of their own. Their system calls and encryption would otherwise take most of the
 * node thread in a round of large merges. Each peer belongs to one thread, so its packets keep their order.
 */
final class BulkLinks {
    /** A thread stops reading while this much of what it has read waits for the node thread. */
    private static final int UNDELIVERED_BYTES = 4 << 20;

    private final PeerNetwork main;
    private final List<Shard> shards = new ArrayList<>();
    private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
    private final AtomicLong unframedBytes = new AtomicLong();
    private final AtomicInteger nextShard = new AtomicInteger();

    /** What is on its way to a peer: handed to its thread, and queued on its links. */
    private record Route(int peer, Shard shard, AtomicLong handedOver, AtomicLong queued) {}

    BulkLinks(PeerNetwork main, int threads, Transport transport) {
        this.main = main;
        for (int i = 0; i < threads; i++) {
            shards.add(new Shard(new EventThread("bulk-" + i, transport), transport));
        }
        shards.forEach(shard -> shard.thread.start());
    }

    void send(int peer, @Nullable String address, Payload packet) {
        Route route = routeTo(peer);
        unframedBytes.addAndGet(packet.length());
        route.handedOver.addAndGet(packet.length());
        route.shard.thread.execute(() -> {
            route.shard.network.peer(peer, address).link(Lane.BULK).send(packet);
            unframedBytes.addAndGet(-packet.length());
            route.shard.backedUp.add(route);
            route.shard.publishBacklog(route);
            route.handedOver.addAndGet(-packet.length());
        });
    }

    /** Of the packets that are about to take direct memory. */
    long unframedBytes() {
        return unframedBytes.get();
    }

    Set<Integer> peers() {
        return routes.keySet();
    }

    /** Runs on the thread that has the peer's links. */
    void execute(int peer, Consumer<PeerNetwork> action) {
        Shard shard = routeTo(peer).shard;
        shard.thread.execute(() -> action.accept(shard.network));
    }

    long backlogBytes(int peer) {
        Route route = routes.get(peer);
        return route == null ? 0 : route.handedOver.get() + route.queued.get();
    }

    void stop() {
        shards.forEach(shard -> shard.thread.stop());
    }

    /** Any thread may call it. */
    void adopt(Channel channel, PeerHello hello) {
        routeTo(hello.from()).shard.network.adopt(channel, hello);
    }

    private Route routeTo(int peer) {
        return routes.computeIfAbsent(peer, _ -> {
            Shard shard = shards.get(nextShard.getAndIncrement() % shards.size());
            return new Route(peer, shard, new AtomicLong(), new AtomicLong());
        });
    }

    private final class Shard implements PeerNetwork.Receiver {
        final EventThread thread;
        final PeerNetwork network;
        final Set<Route> backedUp = new HashSet<>();
        private final Semaphore room = new Semaphore(UNDELIVERED_BYTES);

        Shard(EventThread thread, Transport transport) {
            this.thread = thread;
            network = new PeerNetwork(main.self(), main.bounds(), main.memory(), thread, transport);
            network.deliverTo(this);
            thread.afterEachBatch(this::turn);
        }

        @Override
        public void receive(int peer, String address, byte[] packet) {
            int bytes = Math.min(packet.length, UNDELIVERED_BYTES);
            room.acquireUninterruptibly(bytes);
            main.thread().execute(() -> {
                room.release(bytes);
                main.receiver().receive(peer, address, packet);
            });
        }

        @Override
        public void linkClosed(int peer, @Nullable String address, Lane lane) {
            main.thread().execute(() -> main.receiver().linkClosed(peer, address, lane));
        }

        @Override
        public void sighted(int peer, String address) {
            main.thread().execute(() -> main.receiver().sighted(peer, address));
        }

        private boolean turn() {
            backedUp.removeIf(route -> publishBacklog(route) == 0);
            return false;
        }

        long publishBacklog(Route route) {
            long bytes = network.backlogBytes(route.peer);
            route.queued.set(bytes);
            return bytes;
        }
    }
}
