package io.muster.node.tasks;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Limits;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A map's key that a worker will read once its set is done. The node reads it once for all who asked, and sends it with
 * the news, which saves each a round trip. A worker that is told only the news reads the key itself.
 */
record FinalRead(String map, String key) {
    /** The status, the tag and the count, which is too small for a second byte. */
    private static final int LIST_HEAD_BYTES = 3;

    private record Wish(boolean handover, @Nullable FinalRead key) {}

    /**
     * Tells workers that all tasks are done. The reads begin only now, so they see every task's writes. The answer is null, or a
     * list of the set's handover for a team's worker, and then the key's value.
     */
    static void answerDone(BatcherPort port, SetAddress set, Collection<WorkerCall> workers) {
        Map<Wish, List<WorkerCall>> byWish = new LinkedHashMap<>();
        byWish.put(new Wish(false, null), new ArrayList<>());
        workers.forEach(
                worker -> byWish.computeIfAbsent(new Wish(worker.isOfTeam, worker.finalRead), _ -> new ArrayList<>())
                        .add(worker));
        byWish.forEach((wish, same) -> {
            List<ByteWriter> reads = new ArrayList<>();
            if (wish.handover) {
                reads.add(set.reading("handover"));
            }
            if (wish.key != null) {
                reads.add(wish.key.callIn(set.namespace()));
            }
            answerAfter(reads, port, same);
        });
    }

    private static void answerAfter(List<ByteWriter> reads, BatcherPort port, List<WorkerCall> workers) {
        if (reads.isEmpty()) {
            WorkerCall.answer(workers, CommonResults.NULL);
        }
        SortedMap<Integer, byte[]> results = new TreeMap<>();
        for (int i = 0; i < reads.size(); i++) {
            int place = i;
            port.call(reads.get(i), () -> WorkerCall.moveOn(workers), result -> {
                results.put(place, result);
                if (results.size() == reads.size()) {
                    WorkerCall.answer(workers, inList(results.values()));
                }
            });
        }
    }

    private ByteWriter callIn(long namespace) {
        ByteWriter call = new ByteWriter();
        CallHeader.unrecorded(call, 0, namespace);
        Values.write(Operation.begin(call, "map", map, "get"), key);
        return call;
    }

    /** A value that would take long to copy is left to ordinary reads, which share one array. So is all that follows it. */
    private static byte[] inList(Collection<byte[]> results) {
        List<byte[]> sent = results.stream()
                .takeWhile(result -> SetAddress.isOk(result) && result.length <= Limits.MODEST_PAYLOAD_BYTES)
                .toList();
        if (sent.isEmpty()) {
            return CommonResults.NULL;
        }
        int bytes = sent.stream().mapToInt(result -> result.length - 1).sum();
        ByteWriter list = new ByteWriter(LIST_HEAD_BYTES + bytes);
        list.u8(Status.OK.code()).u8(Values.LIST).u8(sent.size());
        sent.forEach(result -> list.raw(result, 1, result.length - 1));
        return list.array();
    }
}
