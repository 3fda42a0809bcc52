package io.muster.node.relay;

import io.muster.node.combine.Totals;
import io.muster.node.pile.PileMemory;
import io.muster.node.status.PathCounters;
import io.muster.node.tasks.AttemptBatchers;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.ReplyBatch;
import io.muster.placement.map.Member;
import io.muster.protocol.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A node for one relay, whose clock the test moves and whose calls the test answers. */
final class ScriptedHome implements RelayNode {
    int version = Versions.CURRENT;
    final Relay relay;

    /** The tags of the calls that have been passed on, to a group or to the node itself. */
    final List<Long> forwarded = new ArrayList<>();

    final List<CallSection> sections = new ArrayList<>();
    final List<Runnable> tasks = new ArrayList<>();
    long now;
    long largestCallBytes = Long.MAX_VALUE;
    int routeChecks;
    int largestSection;

    ScriptedHome(long budgetBytes) {
        relay = new Relay(
                this,
                0,
                new int[] {0},
                new RelayBudget(budgetBytes),
                Totals.newHome(0, 0),
                new AttemptBatchers(() -> 0, new PileMemory(0), null),
                new WitnessedEras(),
                new PathCounters(),
                1000,
                new SplittableRandom(1),
                tasks::add);
    }

    /** A call of a client that reads nothing. */
    static PendingCall callOf(byte[] bytes) {
        Connection deaf = new Connection() {
            @Override
            public void send(byte[] frames, int length) {}

            @Override
            public void close() {}
        };
        Session session = new ScriptedHome(1 << 20).relay.openTrusted(deaf, Role.CLIENT);
        return new ClientRequest(session, 0, false, bytes, 0, bytes.length, true)
                .takeNext(ClientRequest.ALONE, Share.COMMON);
    }

    void answerAll(byte[] result) {
        ReplyBatch batch = new ReplyBatch();
        forwarded.forEach(tag -> batch.add(tag, result));
        forwarded.clear();
        sections.clear();
        byte[] replies = batch.bytes().toArray();
        relay.onReplies(replies, 0, replies.length, () -> {});
    }

    @Override
    public void forward(List<CallSection> more) {
        sections.addAll(more);
        for (CallSection section : more) {
            largestSection = Math.max(largestSection, section.length());
            Envelopes calls = new Envelopes().wrap(section.bytes(), section.offset(), section.length());
            while (calls.next()) {
                if (calls.isCombined()) {
                    CombinedView.read(calls.body()).forEachSender((_, tag) -> forwarded.add(tag));
                } else {
                    forwarded.add(calls.tag());
                }
            }
        }
    }

    @Override
    public void callNode(byte[] call, Role role, int origin, long tag) {
        forwarded.add(tag);
    }

    @Override
    public void checkRoutes(int[] groups) {
        routeChecks++;
    }

    @Override
    public long nowMillis() {
        return now;
    }

    @Override
    public int node() {
        return 0;
    }

    @Override
    public int clusterVersion() {
        return version;
    }

    @Override
    public String clusterId() {
        return "test";
    }

    @Override
    public long clusterTime() {
        return 0;
    }

    @Override
    public long largestCallBytes() {
        return largestCallBytes;
    }

    @Override
    public boolean knowsClusterTime() {
        return true;
    }

    @Override
    public boolean isServing() {
        return true;
    }

    @Override
    public String address() {
        return "node:7400";
    }

    @Override
    public byte[] routes() {
        return new byte[] {0, 0};
    }

    @Override
    public byte[] offer() {
        return new byte[] {0};
    }

    @Override
    public List<Member> servingMembers() {
        return List.of();
    }
}
