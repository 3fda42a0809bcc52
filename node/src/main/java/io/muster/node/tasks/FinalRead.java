package io.muster.node.tasks;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A map's key that a worker will read once its set is done. The node reads it once for all who asked, and sends it with
 * the news, which saves each a round trip. A worker that is told only the news reads the key itself.
 */
record FinalRead(String map, String key) {
    /** Tells workers that all tasks are done. The read begins only now, so it sees every task's writes. */
    static void answerDone(BatcherPort port, long namespace, Collection<WorkerCall> workers) {
        List<WorkerCall> plain = new ArrayList<>();
        Map<FinalRead, List<WorkerCall>> readers = new LinkedHashMap<>();
        for (WorkerCall worker : workers) {
            FinalRead read = worker.finalRead;
            (read == null ? plain : readers.computeIfAbsent(read, _ -> new ArrayList<>())).add(worker);
        }
        WorkerCall.answer(plain, CommonResults.NULL);
        readers.forEach((read, same) -> port.call(
                read.callIn(namespace),
                () -> WorkerCall.moveOn(same),
                result -> WorkerCall.answer(same, inList(result))));
    }

    private ByteWriter callIn(long namespace) {
        ByteWriter call = new ByteWriter();
        CallHeader.unrecorded(call, 0, namespace);
        Values.write(Operation.begin(call, "map", map, "get"), key);
        return call;
    }

    /** Bulk is left to ordinary reads, which are paced. */
    private static byte[] inList(byte[] result) {
        if (!SetAddress.isOk(result) || result.length >= Frames.BULK_BYTES) {
            return CommonResults.NULL;
        }
        ByteWriter list = new ByteWriter(2 + result.length).u8(Status.OK.code()).u8(Values.LIST);
        return list.varint(1).raw(result, 1, result.length - 1).toArray();
    }
}
