package io.muster.state.apply;

import static io.muster.state.apply.OperatorMethods.next;

import io.muster.objects.core.Holder;
import io.muster.objects.simple.LiveSemaphore;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import io.muster.state.api.WaitingReruns;
import io.muster.state.core.Replies;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A rerun waits for an early lease while its dead run still holds a later one, so reruns can wait for each other in a circle
 * that their program never had. No semaphore sees such a circle if it passes through others. So a node reads {@code $reruns}
 * from every group, and names the circles' reruns to its own semaphores by {@code $lend GENERATION KEY NAME RERUNS}. Both are
 * methods of {@code $range}.
 */
public final class LeaseLoans {
    public static final String ASK_METHOD = "$reruns";
    public static final String LEND_METHOD = "$lend";

    private record Contested(long generation, Waits waits, LiveSemaphore semaphore) {}

    private LeaseLoans() {}

    /** Adds what a group's answer to {@link #ASK_METHOD} tells of, and returns that group's end. */
    public static int readAnswer(ByteReader value, List<WaitingReruns> found) {
        ByteReader in = new ByteReader(next(value, byte[].class));
        int end = in.natural();
        while (in.hasMore()) {
            found.add(new WaitingReruns(
                    in.varint(),
                    readReruns(in),
                    Stream.generate(in::i64).limit(in.natural()).toList()));
        }
        return end;
    }

    static byte[] answer(GroupNamespaces namespaces, int end) {
        ByteWriter out = new ByteWriter().varint(end);
        for (WaitingReruns at : waitingIn(namespaces)) {
            write(out.varint(at.generation()), at.reruns()).varint(at.holders().size());
            at.holders().forEach(out::i64);
        }
        return Values.result(out.toArray());
    }

    static List<WaitingReruns> waitingIn(GroupNamespaces namespaces) {
        return contested(namespaces).stream()
                .map(at -> new WaitingReruns(at.generation, at.semaphore.waitingReruns(), at.semaphore.holderNames()))
                .toList();
    }

    /** As {@code StateView.loansTo}. */
    static List<List<?>> loansTo(GroupNamespaces namespaces, List<WaitingReruns> circles) {
        List<List<?>> calls = new ArrayList<>();
        for (Contested at : contested(namespaces)) {
            List<Holder> reruns = at.semaphore.concerned(circles.stream()
                    .filter(other -> other.generation() == at.generation)
                    .flatMap(other -> other.reruns().stream())
                    .toList());
            if (at.semaphore.canLendAmong(reruns)) {
                calls.add(List.of(
                        at.generation,
                        at.waits.key,
                        at.waits.object.name,
                        write(new ByteWriter(), reruns).toArray()));
            }
        }
        return calls;
    }

    /** It may come late or twice: a lease that its rerun has come to since then is no longer an earlier run's. */
    static byte[] lend(GroupNamespaces namespaces, ObjectHost host, ByteReader in, Replies replies) {
        long generation = next(in, Long.class);
        long key = next(in, Long.class);
        byte[] name = next(in, byte[].class);
        List<Holder> reruns = readReruns(new ByteReader(next(in, byte[].class)));
        if (namespaces.find(generation) != null && namespaces.refusal(generation) == null) {
            NamespaceState space = namespaces.change(generation);
            StoredObject object = space.objects.find(key, name, 0, name.length);
            if (object != null && object.live instanceof LiveSemaphore semaphore) {
                host.change(space, key, object, replies, context -> semaphore.lendAmong(reruns, context));
            }
        }
        return Values.result(true);
    }

    private static List<Contested> contested(GroupNamespaces namespaces) {
        List<Contested> found = new ArrayList<>();
        for (NamespaceState space : namespaces.all()) {
            for (Waits waits : space.room.byObject()) {
                if (!space.sealed
                        && waits.object.live instanceof LiveSemaphore semaphore
                        && semaphore.keepsRerunWaiting()) {
                    found.add(new Contested(space.generation, waits, semaphore));
                }
            }
        }
        return found;
    }

    private static ByteWriter write(ByteWriter out, List<Holder> reruns) {
        out.varint(reruns.size());
        reruns.forEach(rerun -> rerun.write(out));
        return out;
    }

    private static List<Holder> readReruns(ByteReader in) {
        return Stream.generate(() -> Holder.read(in)).limit(in.natural()).toList();
    }
}
