package io.muster.client.engine.transport;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.eras.EraQuestion;
import io.muster.protocol.eras.EraRange;
import io.muster.protocol.eras.SeenEras;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the eras that one connection's results come from. It holds a result from another era than the client has seen,
 * until the node has said that nothing was lost in between. Results of other groups pass meanwhile.
 */
final class EraWatch {
    private final SeenEras seen;
    private final Consumer<EraQuestion> ask;
    private final Set<EraQuestion.Pair> asked = new HashSet<>();
    private final Map<Long, Held> heldByRequest = new LinkedHashMap<>();

    /** Those sources of the results now arriving that have yet to be judged. */
    private final List<Source> doubts = new ArrayList<>(0);

    private @Nullable EraRange[] byLabel = {};

    /** For each label, what was last found to be the latest in its slots. */
    private SeenEras.@Nullable Seen[] latestByLabel = {};

    /** False only if there are no doubts and nothing is held, which spares the usual result a look at either. */
    private boolean isInquiring;

    private record Source(EraRange range, long index) {}

    /** A chain's results must stay in order, so they wait together. */
    private record Held(List<Source> doubts, List<LongConsumer> deliveries) {}

    EraWatch(SeenEras seen, Consumer<EraQuestion> ask) {
        this.seen = seen;
        this.ask = ask;
    }

    void onReached(ByteReader frame) {
        if (isInquiring) {
            doubts.clear();
            isInquiring = !heldByRequest.isEmpty();
        }
        while (frame.hasMore()) {
            int label = readLabel(frame);
            long index = frame.varint();
            SeenEras.Seen latest = latestByLabel[label];
            if (latest == null || !latest.reach(index)) {
                judge(label, index);
            }
        }
    }

    boolean mustHold(long requestId) {
        return isInquiring && (!doubts.isEmpty() || heldByRequest.containsKey(requestId));
    }

    void hold(long requestId, LongConsumer delivery) {
        Held held = heldByRequest.computeIfAbsent(requestId, unused -> new Held(new ArrayList<>(), new ArrayList<>()));
        held.doubts.addAll(doubts);
        held.deliveries.add(delivery);
    }

    /** Takes the node's answer, and returns the deliveries that need wait no longer. */
    List<LongConsumer> onEnd(ByteReader frame) {
        EraQuestion.Pair eras = EraQuestion.Pair.read(frame);
        seen.learn(eras, frame.varint());
        asked.remove(eras);
        review(doubts);
        List<LongConsumer> freed = new ArrayList<>();
        for (Iterator<Held> all = heldByRequest.values().iterator(); all.hasNext(); ) {
            Held held = all.next();
            review(held.doubts);
            if (held.doubts.isEmpty()) {
                all.remove();
                freed.addAll(held.deliveries);
            }
        }
        return freed;
    }

    private int readLabel(ByteReader frame) {
        int labelAndFlag = frame.upTo(2 * Frames.ERA_LABELS - 1);
        int label = labelAndFlag / 2;
        if (label >= latestByLabel.length) {
            byLabel = Arrays.copyOf(byLabel, label + 1);
            latestByLabel = Arrays.copyOf(latestByLabel, label + 1);
        }
        if (labelAndFlag % 2 == 1) {
            byLabel[label] = EraRange.read(frame);
            latestByLabel[label] = null;
        }
        return label;
    }

    private void judge(int label, long index) {
        EraRange range = byLabel[label];
        if (range == null) {
            throw new MalformedException("no era has the label " + label);
        }
        if (acceptOrAsk(range, index)) {
            latestByLabel[label] = seen.latest(range);
        } else {
            doubts.add(new Source(range, index));
            isInquiring = true;
        }
    }

    private void review(List<Source> sources) {
        sources.removeIf(source -> acceptOrAsk(source.range, source.index));
    }

    private boolean acceptOrAsk(EraRange range, long index) {
        EraQuestion question = seen.note(range, index);
        if (question != null && asked.add(question.eras())) {
            ask.accept(question);
        }
        return question == null;
    }
}
