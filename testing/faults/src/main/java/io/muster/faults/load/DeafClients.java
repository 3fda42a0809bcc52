package io.muster.faults.load;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.server.net.Address;
import io.muster.simulation.model.ModelRequest;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Clients that send a read again and again and never take an answer. When a node closes one, it connects again. */
public final class DeafClients implements Load {
    private static final int READS_PER_WRITE = 200;
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public DeafClients(List<String> nodes, int clients, long namespace, ModelRequest read) {
        byte[] reads = frames(namespace, read);
        for (int i = 0; i < clients; i++) {
            Address node = Address.parse(nodes.get(i % nodes.size()));
            threads.submit(() -> {
                while (true) {
                    pester(node, reads);
                    Thread.sleep(PAUSE);
                }
            });
        }
    }

    @Override
    public void finish() {
        threads.shutdownNow();
        threads.close();
    }

    private static void pester(Address node, byte[] reads) throws InterruptedException {
        try (Socket socket = new Socket(node.host(), node.port())) {
            socket.getOutputStream().write(hello());
            while (true) {
                Thread.sleep(PAUSE);
                socket.getOutputStream().write(reads);
            }
        } catch (IOException _) {
            // The node has had enough of this connection, as it should.
        }
    }

    private static byte[] hello() {
        ByteWriter out = new ByteWriter();
        int begun = Frames.begin(out, Frames.HELLO);
        out.i32(Frames.MAGIC).varint(Frames.VERSION).text("").endSection(begun);
        return out.toArray();
    }

    private static byte[] frames(long namespace, ModelRequest read) {
        ByteWriter out = new ByteWriter();
        for (int id = 0; id < READS_PER_WRITE; id++) {
            int begun = Frames.begin(out, Frames.CALL);
            CallHeader.unrecorded(out.varint(id), 0, namespace);
            Operation.begin(out, read.type(), read.name(), read.method());
            read.arguments().forEach(argument -> Values.write(out, argument));
            out.endSection(begun);
        }
        return out.toArray();
    }
}
