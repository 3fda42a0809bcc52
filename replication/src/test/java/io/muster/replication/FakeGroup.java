package io.muster.replication;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Replicas of one group on a network that delivers at once, with disks that sync when told to. */
final class FakeGroup {
    private static final long FORCED_TERM = (1L << 50) + 5;

    /** The epochs are its sender's, and those that it passes on as watermarks. */
    private record Letter(int from, int to, Map<Integer, Integer> epochs, byte[] bytes) {}

    record Disk(HardState hardState, List<Entry> entries) {}

    final List<Host> hosts = new ArrayList<>();
    final Set<List<Integer>> cuts = new HashSet<>();
    private final Deque<Letter> inFlight = new ArrayDeque<>();
    private final RandomGenerator random;
    private final Membership founders;
    private long now = 1_000_000;

    FakeGroup(int voters) {
        this(voters, 1);
    }

    FakeGroup(int voters, long seed) {
        random = new SplittableRandom(seed);
        founders = Membership.founding(IntStream.range(0, voters).boxed().toList(), 0);
        for (int id = 0; id < voters; id++) {
            add().start();
        }
        run(1000);
    }

    /** A node with an empty log that starts where the founders' did. */
    Host add() {
        hosts.add(new Host(hosts.size()));
        return hosts.getLast();
    }

    Host host(int id) {
        return hosts.get(id);
    }

    List<Host> leaders() {
        return hosts.stream()
                .filter(host -> host.replica != null && host.replica.leader() != null)
                .toList();
    }

    void isolate(int id) {
        for (Host other : hosts) {
            cuts.add(List.of(id, other.id));
            cuts.add(List.of(other.id, id));
        }
    }

    void run(long millis) {
        for (long end = now + millis; now < end; now += 10) {
            hosts.stream().filter(host -> host.replica != null).forEach(host -> host.replica.tick());
            do {
                deliver();
                hosts.stream().filter(host -> host.replica != null).forEach(Host::step);
            } while (!inFlight.isEmpty());
        }
    }

    private void deliver() {
        for (Letter letter; (letter = inFlight.poll()) != null; ) {
            Replica to = host(letter.to()).replica;
            if (to != null
                    && !cuts.contains(List.of(letter.from(), letter.to()))
                    && host(letter.to()).admits(letter)) {
                to.receive(letter.from(), MessageCodec.read(new ByteReader(letter.bytes())));
            }
        }
    }

    final class Host implements ReplicaHost {
        final int id;
        Replica replica;
        boolean diskHangs;
        /** No write ends, and the node has not noticed yet. */
        boolean diskLags;

        boolean diskIsSlow;
        boolean linksBusy;
        Membership removedBy;
        boolean superseded;
        Set<Integer> excused;
        Consumer<RaftMessage> onSend = _ -> {};
        private HardState hardState = HardState.FOUNDED;
        private List<Entry> entries = new ArrayList<>();
        private long lineage;
        private long written;
        private long synced;
        private long pausedMillis;

        /** By node, how often it is known to have rebooted. */
        private final Map<Integer, Integer> epochs = new HashMap<>();

        Host(int id) {
            this.id = id;
        }

        Disk copyDisk() {
            return new Disk(hardState, List.copyOf(entries));
        }

        void putBack(Disk disk) {
            hardState = disk.hardState();
            entries = new ArrayList<>(disk.entries());
        }

        void wipe() {
            putBack(new Disk(HardState.empty(0), List.of()));
        }

        /** Takes the other's state as it is now, to be installed later. The entries stand in for a snapshot's bytes. */
        Runnable snapshotOf(Host sender) {
            LogPosition position = sender.replica.log().positionAt(sender.replica.commit());
            Membership membership = sender.replica.log().membershipAt(position.index());
            List<Entry> covered =
                    List.copyOf(sender.entries.subList(0, (int) (position.index() - LogPosition.BIRTH.index())));
            return () -> {
                entries = new ArrayList<>(covered);
                replica.observeTerm(position.term());
                replica.install(position, membership);
            };
        }

        void stop() {
            replica = null;
        }

        /** Starts after a reboot, with no proof that the disk is current. */
        void start() {
            lineage = random.nextLong() | 1;
            epochs.merge(id, 1, Integer::sum);
            restartProcess();
        }

        void restartProcess() {
            Log log = new Log(LogPosition.BIRTH, founders);
            entries.forEach(log::append);
            replica = new Replica(id, this, Timing.DEFAULT, hardState, log, true);
        }

        /** Stops the process and its clock until the returned task is run. */
        Runnable pause() {
            Replica frozen = replica;
            long since = now;
            stop();
            return () -> {
                pausedMillis += now - since;
                replica = frozen;
            };
        }

        /** Starts on what a force of version 0.1.0 left: a trusted disk, in a far later term. */
        void startAsIfForced() {
            hardState = new HardState(FORCED_TERM, id, hardState.commit(), lineage, 0, false);
            restartProcess();
        }

        void propose(int value) {
            replica.leader().propose(new byte[] {Entry.FIRST_COMMAND, (byte) value});
        }

        List<Integer> committed() {
            return entries.stream()
                    .limit(replica.commit() - LogPosition.BIRTH.index())
                    .filter(entry -> entry.kind() == Entry.FIRST_COMMAND)
                    .map(entry -> entry.body().u8())
                    .toList();
        }

        private boolean admits(Letter letter) {
            letter.epochs().forEach((node, epoch) -> {
                if (epoch > epochs.getOrDefault(node, 0) && epochs.put(node, epoch) != null) {
                    replica.onPeerReplaced(node);
                }
            });
            return Objects.equals(letter.epochs().get(letter.from()), epochs.get(letter.from()));
        }

        private void step() {
            for (int pass = 0; pass < 2; pass++) {
                replica.advance();
                replica.flush();
                synced = diskHangs || diskLags ? synced : written;
            }
        }

        @Override
        public long now() {
            return now - pausedMillis;
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public void send(int node, RaftMessage message) {
            sendWithWatermarks(node, message, message.membersNamed());
        }

        @Override
        public boolean hasWatermarksOfFive() {
            return true;
        }

        @Override
        public void sendWithWatermarks(int node, RaftMessage message, Set<Integer> nodes) {
            Map<Integer, Integer> told = new HashMap<>(epochs);
            told.keySet().removeIf(each -> each != id && !nodes.contains(each));
            ByteWriter out = new ByteWriter();
            MessageCodec.write(out, message);
            onSend.accept(message);
            inFlight.add(new Letter(id, node, told, out.toArray()));
        }

        @Override
        public boolean isLinkBusy(int node) {
            return linksBusy;
        }

        @Override
        public void append(long index, Entry entry) {
            entries.subList((int) (index - LogPosition.BIRTH.index() - 1), entries.size())
                    .clear();
            entries.add(entry);
            written++;
        }

        @Override
        public void save(HardState state) {
            hardState = state;
            written++;
        }

        @Override
        public long written() {
            return written;
        }

        @Override
        public long synced() {
            return synced;
        }

        @Override
        public long lineage() {
            return lineage;
        }

        @Override
        public Set<Integer> excusedWitnesses() {
            return excused;
        }

        @Override
        public boolean isFitToLead() {
            return !diskHangs;
        }

        @Override
        public boolean isDiskSlow() {
            return diskIsSlow;
        }

        @Override
        public List<Integer> plannedNodes() {
            return List.of();
        }

        @Override
        public void sendSnapshot(int node) {
            Replica receiver = host(node).replica;
            if (receiver != null && receiver.wantsSnapshot(replica.log().positionAt(replica.commit()))) {
                host(node).snapshotOf(this).run();
            }
        }

        @Override
        public void removed(Membership proof) {
            removedBy = proof;
        }

        @Override
        public void superseded(long term) {
            superseded = true;
            putBack(new Disk(HardState.empty(term), List.of()));
            restartProcess();
        }
    }
}
