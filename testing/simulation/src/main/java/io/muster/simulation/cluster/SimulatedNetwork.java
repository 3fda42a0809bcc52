package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.MICROSECOND;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.node.env.Lane;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The network between nodes. In fair weather each lane of a link delivers in order, as TCP does. In foul weather it is
 * worse than TCP: packets vanish unreported, overtake one another, come twice, and reach a later life of their node.
 */
public final class SimulatedNetwork {
    private static final int LANES = Lane.values().length;

    private final World world;
    private final Dice dice;
    private final long latency;
    private final List<Cut> cuts = new ArrayList<>();
    private final Long2LongMap lastArrivalByLane = new Long2LongOpenHashMap();
    private Weather weather = Weather.FAIR;
    private int largestClientFrameBytes;
    private long bulkNanosPerByte;
    private ToLongFunction<Packet> extraDelay = _ -> 0;
    private Predicate<Packet> resent = _ -> false;
    private final Uplinks uplinks = new Uplinks();
    private long everyLinksNanosPerByte;

    /** The chances that a packet is lost, that it breaks its link, that it comes twice and that it comes late. */
    public record Weather(double loss, double breakage, double repetition, double lateness) {
        public static final Weather FAIR = new Weather(0, 0, 0, 0);
    }

    /** Without bytes, it is the news that the sender's end of the link has closed. */
    public record Packet(Machine from, Machine to, Lane lane, byte @Nullable [] bytes) {}

    /** Stops some packets until it is healed. */
    public final class Cut {
        private final Predicate<Packet> stops;
        private final @Nullable List<Packet> held;

        private Cut(Predicate<Packet> stops, @Nullable List<Packet> held) {
            this.stops = stops;
            this.held = held;
            cuts.add(this);
        }

        public int heldPackets() {
            return held == null ? 0 : held.size();
        }

        public void heal() {
            if (cuts.remove(this) && held != null) {
                held.forEach(SimulatedNetwork.this::arrive);
            }
        }
    }

    SimulatedNetwork(World world, long latency) {
        this.world = world;
        this.dice = world.newDice();
        this.latency = latency;
    }

    public int largestClientFrameBytes() {
        return largestClientFrameBytes;
    }

    void noteClientFrame(int bytes) {
        largestClientFrameBytes = Math.max(largestClientFrameBytes, bytes);
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    /** From now on, each bulk lane carries only so much. */
    public void limitBulk(long bytesPerSecond) {
        bulkNanosPerByte = SECOND / bytesPerSecond;
    }

    /** From now on, each packet takes so much longer, and holds up those behind it in its lane. */
    public void delay(ToLongFunction<Packet> nanos) {
        extraDelay = nanos;
    }

    /** From now on, TCP loses these packets once, and sends them again so soon that only its counts show it. */
    public void resend(Predicate<Packet> packets) {
        resent = packets;
    }

    boolean needsResending(Packet packet) {
        return resent.test(packet);
    }

    /** Limits the machines' {@link Uplinks}, and the calls of each client that connects from now on. */
    public void limitEveryLink(long bytesPerSecond) {
        uplinks.limit(bytesPerSecond);
        everyLinksNanosPerByte = SECOND / bytesPerSecond;
    }

    /** What {@link #limitEveryLink} adds for so many bytes on one link. */
    public long nanosToCarry(long bytes) {
        return bytes * everyLinksNanosPerByte;
    }

    public Uplinks uplinks() {
        return uplinks;
    }

    public Cut drop(Predicate<Packet> stops) {
        return new Cut(stops, null);
    }

    /** The packets arrive after all when the cut heals. */
    public Cut hold(Predicate<Packet> stops) {
        return new Cut(stops, new ArrayList<>());
    }

    /** Both ways between the side and every other machine. */
    public static Predicate<Packet> around(Machine... side) {
        List<Machine> inside = List.of(side);
        return packet -> inside.contains(packet.from) != inside.contains(packet.to);
    }

    public static Predicate<Packet> oneWay(Machine from, Machine to) {
        return packet -> packet.from.equals(from) && packet.to.equals(to);
    }

    public static Predicate<Packet> between(Machine one, Machine other) {
        return oneWay(one, other).or(oneWay(other, one));
    }

    void send(Packet packet) {
        if (dice.chance(weather.loss)) {
            world.tally().count("packet lost");
            return;
        }
        if (dice.chance(weather.breakage)) {
            world.tally().count("link broken");
            tellClosed(packet.from, packet.to);
            tellClosed(packet.to, packet.from);
            return;
        }
        if (dice.chance(weather.repetition)) {
            world.tally().count("packet repeated");
            deliverLate(packet);
        }
        if (dice.chance(weather.lateness)) {
            world.tally().count("packet late");
            deliverLate(packet);
        } else {
            deliverInOrder(packet);
        }
    }

    public void tellClosed(Machine closer, Machine peer) {
        tellClosed(closer, peer, Lane.CONTROL);
    }

    void tellClosed(Machine closer, Machine peer, Lane lane) {
        deliverInOrder(new Packet(closer, peer, lane, null));
    }

    /** Whether a packet is part of the way across a bulk lane that is limited. */
    boolean isCarryingBulk(Machine from, Machine to) {
        Packet some = new Packet(from, to, Lane.BULK, new byte[0]);
        return (bulkNanosPerByte > 0 || uplinks.areLimited())
                && lastArrivalByLane.get(laneOf(some)) > world.now()
                && cuts.stream().noneMatch(cut -> cut.stops.test(some));
    }

    private void deliverLate(Packet packet) {
        world.after(dice.spread(MILLISECOND, 5 * SECOND), () -> arrive(packet));
    }

    private static long laneOf(Packet packet) {
        long lane = ((long) packet.from.index() << Integer.SIZE) + (long) packet.to.index() * LANES;
        return lane
                + switch (packet.lane) {
                    case CONTROL -> 0;
                    case DATA -> 1;
                    case BULK -> 2;
                };
    }

    private void deliverInOrder(Packet packet) {
        long lane = laneOf(packet);
        long arrival = Math.max(
                uplinks.carry(packet, world.now()) + delay() + extraDelay.applyAsLong(packet),
                lastArrivalByLane.get(lane));
        arrival += packet.lane == Lane.BULK && packet.bytes != null ? packet.bytes.length * bulkNanosPerByte : 0;
        lastArrivalByLane.put(lane, arrival);
        world.at(arrival, () -> arrive(packet));
    }

    /** How long bytes take from one machine to another, clients' machines included. */
    long delay() {
        return 20 * MICROSECOND + latency / 2 + dice.nextLong(latency);
    }

    private void arrive(Packet packet) {
        for (Cut cut : cuts) {
            if (cut.stops.test(packet)) {
                if (cut.held != null) {
                    cut.held.add(packet);
                }
                return;
            }
        }
        RunningNode receiver = packet.to.running();
        if (receiver != null && packet.from.clusterId().equals(packet.to.clusterId())) {
            receiver.receive(packet.from, packet.lane, packet.bytes);
        } else if (packet.bytes != null && packet.to.hasPower()) {
            packet.to.onDialed(packet.from);
            tellClosed(packet.to, packet.from);
        }
    }
}
