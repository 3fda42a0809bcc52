package io.muster.client.engine;

import static io.muster.client.engine.Time.MILLIS;
import static io.muster.client.engine.Time.NEVER;
import static io.muster.client.engine.Time.SECONDS;

import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Asks a client's other addresses which cluster they are in, a few at a time, until all have answered. Workers whose
 * addresses led to two clusters would otherwise split between them, and nothing would show it. Calls are held back for
 * the first answers, and for those that should have been asked for while the client was idle.
 */
final class ClusterCheck implements Channel.Keeper {
    private static final int MOST_ASKED = 3;

    /** More than a load balancer that takes its backends in turn gives to the nodes of a small cluster. */
    private static final int REPEATS = 6;

    private static final long PATIENCE = 250 * MILLIS;
    private static final long FIRST_GAP = 1 * SECONDS;
    private static final long LONGEST_GAP = 32 * SECONDS;

    private final Engine engine;
    private final Environment environment;
    private final Supplier<String> authToken;
    private final List<Channel> asked = new ArrayList<>(0);
    private final List<String> unanswered = new ArrayList<>(0);
    private String firstAddress = "";
    private String clusterId = "";
    private int repeatsLeft;
    private boolean isFirstRound = true;
    private boolean holding;
    private long holdsUntil;
    private long gap = FIRST_GAP;
    private long nextRoundAt = NEVER;

    ClusterCheck(Engine engine, Environment environment, Supplier<String> authToken) {
        this.engine = engine;
        this.environment = environment;
        this.authToken = authToken;
    }

    /** The nodes that the welcome lists are in its cluster, so those need not be asked. */
    void begin(Channel first, Welcome welcome, List<String> given, long now) {
        firstAddress = first.address;
        clusterId = welcome.clusterId();
        repeatsLeft = first.isIndirect ? REPEATS : 0;
        Stream.concat(given.stream(), first.otherAddresses.stream())
                .distinct()
                .filter(address ->
                        !address.equals(first.address) && !welcome.nodes().contains(address))
                .forEach(unanswered::add);
        ask(true, now);
    }

    boolean holdsCalls() {
        return holding && !asked.isEmpty();
    }

    /** Returns when it next needs a turn. */
    long maintain(boolean busy, long now) {
        holding &= now < holdsUntil;
        if (now >= nextRoundAt) {
            close();
            if (!busy) {
                return NEVER;
            }
            isFirstRound = false;
            ask(now - nextRoundAt >= FIRST_GAP, now);
        }
        return holdsCalls() ? holdsUntil : hasAllAnswers() ? NEVER : nextRoundAt;
    }

    void close() {
        asked.forEach(Channel::close);
        asked.clear();
    }

    private boolean hasAllAnswers() {
        return unanswered.isEmpty() && repeatsLeft == 0;
    }

    private void ask(boolean holds, long now) {
        holding = holds;
        holdsUntil = now + PATIENCE;
        nextRoundAt = hasAllAnswers() ? NEVER : now + gap;
        gap = Math.min(2 * gap, LONGEST_GAP);
        List<String> others = new ArrayList<>(unanswered);
        while (!others.isEmpty() && asked.size() < MOST_ASKED) {
            greet(others.remove(environment.random().nextInt(others.size())), now);
        }
        for (int i = 0; i < repeatsLeft; i++) {
            greet(firstAddress, now);
        }
    }

    private void greet(String address, long now) {
        Channel channel = new Channel(address, environment.suspects().of(address), engine, this, environment, now);
        channel.acceptsAnyCluster = true;
        asked.add(channel);
        channel.hello(authToken.get());
    }

    @Override
    public void welcomed(Channel channel, Welcome welcome, long now) {
        onAnswer(channel);
        if (clusterId.equals(welcome.clusterId())) {
            unanswered.removeAll(welcome.nodes());
            return;
        }
        String why = "the client's addresses lead to two clusters: " + clusterId + " at " + firstAddress + ", and "
                + welcome.clusterId() + " at " + channel.address;
        if (isFirstRound && holding) {
            engine.refuseAll(Status.NO_NAMESPACE, why);
        } else {
            engine.onClusterGone(why);
        }
    }

    /** A cluster that turns this client away turns away its fellows too, unless it is only full. */
    @Override
    public void refused(Channel channel, Status status, String message, long now) {
        if (status == Status.DENIED || status == Status.MALFORMED) {
            onAnswer(channel);
        } else {
            dismiss(channel);
        }
    }

    private void onAnswer(Channel channel) {
        dismiss(channel);
        if (channel.address.equals(firstAddress)) {
            repeatsLeft--;
        } else {
            unanswered.remove(channel.address);
        }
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
