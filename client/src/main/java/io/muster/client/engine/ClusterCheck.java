package io.muster.client.engine;

import static io.muster.client.engine.Time.MILLIS;
import static io.muster.client.engine.Time.NEVER;

import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Holds back a client's first calls until a few of its other addresses have said which cluster they are in. Workers whose
 * addresses led to two clusters would otherwise split between them, and nothing would show it.
 */
final class ClusterCheck implements Channel.Keeper {
    private static final int MOST_ASKED = 3;
    private static final long PATIENCE = 250 * MILLIS;

    private final Engine engine;
    private final Environment environment;
    private final Supplier<String> authToken;
    private final List<Channel> asked = new ArrayList<>(0);
    private String firstAddress = "";
    private String clusterId = "";
    private long givesUpAt;

    ClusterCheck(Engine engine, Environment environment, Supplier<String> authToken) {
        this.engine = engine;
        this.environment = environment;
        this.authToken = authToken;
    }

    /** The nodes that the welcome lists are in its cluster, so those need not be asked. */
    void begin(Channel first, Welcome welcome, List<String> given, long now) {
        firstAddress = first.address;
        clusterId = welcome.clusterId();
        givesUpAt = now + PATIENCE;
        List<String> others = new ArrayList<>(given);
        others.addAll(first.otherAddresses);
        others.removeIf(
                address -> address.equals(first.address) || welcome.nodes().contains(address));
        while (!others.isEmpty() && asked.size() < MOST_ASKED) {
            String address = others.remove(environment.random().nextInt(others.size()));
            Channel channel = new Channel(address, environment.suspects().of(address), engine, this, environment, now);
            asked.add(channel);
            channel.hello(authToken.get());
        }
    }

    boolean isUnderWay() {
        return !asked.isEmpty();
    }

    /** Returns when it next needs a turn. */
    long maintain(long now) {
        if (isUnderWay() && now >= givesUpAt) {
            close();
        }
        return isUnderWay() ? givesUpAt : NEVER;
    }

    void close() {
        asked.forEach(Channel::close);
        asked.clear();
    }

    @Override
    public void welcomed(Channel channel, Welcome welcome, long now) {
        dismiss(channel);
        if (!clusterId.equals(welcome.clusterId())) {
            engine.refuseAll(
                    Status.NO_NAMESPACE,
                    "the client's addresses lead to two clusters: " + clusterId + " at " + firstAddress + ", and "
                            + welcome.clusterId() + " at " + channel.address);
        }
    }

    @Override
    public void refused(Channel channel, Status status, String message, long now) {
        dismiss(channel);
    }

    @Override
    public void failed(Channel channel, String reason, long now) {
        dismiss(channel);
    }

    private void dismiss(Channel channel) {
        channel.close();
        asked.remove(channel);
    }
}
