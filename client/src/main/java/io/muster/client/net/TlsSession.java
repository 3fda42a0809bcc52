package io.muster.client.net;

import io.muster.client.engine.calls.SplicedBytes;
import io.muster.protocol.net.Tls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** One connection's encryption. Between events it holds only records that are half read or written. Not thread-safe. */
final class TlsSession {
    private static final byte[] NOTHING = new byte[0];
    private static final int ALERT_RECORD = 21;
    private static final int HANDSHAKE_RECORD = 22;

    /** The records for so much fit a loop's buffer. */
    private static final int BATCH_BYTES = 96 << 10;

    private final SSLEngine engine;
    private final Outbox unsent = new Outbox();
    private byte[] incomplete = NOTHING;
    private boolean answered;

    /** The other end answered in some other protocol. */
    static final class NotTlsException extends SSLException {
        private static final long serialVersionUID = 1L;

        NotTlsException() {
            super(Tls.NOT_SPOKEN);
        }
    }

    TlsSession(Tls trust, Endpoint endpoint) throws SSLException {
        String name = trust.name();
        // The JDK files sessions under name and port, and nodes may share both. Only its own node can resume a session.
        engine = name == null
                ? trust.context().createSSLEngine(endpoint.host(), endpoint.port())
                : trust.context().createSSLEngine(name, endpoint.hashCode() & 0xFFFF);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        engine.beginHandshake();
    }

    long unsentBytes() {
        return unsent.bytes();
    }

    /** Writes the handshake's messages and, once it is over, the frames. Says whether the socket is full. */
    boolean write(Outbox frames, SocketChannel socket, Loop loop) throws IOException {
        boolean full = unsent.writeTo(socket, loop.writeBuffer);
        for (int count; !full && (count = encrypt(frames, loop)) > 0; ) {
            int written = socket.write(
                    loop.writeBuffer.clear().put(loop.recordBytes, 0, count).flip());
            full = written < count;
            keep(written, count, loop);
        }
        return full;
    }

    /** Fills the loop's record bytes, and returns how many those are. */
    private int encrypt(Outbox frames, Loop loop) throws SSLException {
        ByteBuffer plain = frames.peek(loop.writeBuffer.clear().limit(BATCH_BYTES));
        ByteBuffer records = ByteBuffer.wrap(loop.recordBytes);
        while (plain.hasRemaining() || engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
            SSLEngineResult result = finish(engine.wrap(plain, records));
            boolean isFilled = result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW && records.position() > 0;
            if (result.getStatus() != SSLEngineResult.Status.OK && !isFilled) {
                throw new SSLException("the TLS session ended with " + result.getStatus());
            }
            if (result.bytesProduced() == 0) {
                break;
            }
            frames.remove(result.bytesConsumed());
        }
        return records.position();
    }

    private void keep(int from, int to, Loop loop) {
        if (from < to) {
            unsent.add(SplicedBytes.of(Arrays.copyOfRange(loop.recordBytes, from, to)));
        }
    }

    /** Empties the buffer and puts back the incomplete record, so that what is read next follows it. */
    ByteBuffer prepare(ByteBuffer buffer) {
        return buffer.clear().put(incomplete);
    }

    /** Decrypts the whole records into the loop's plain bytes, and returns how many those are. */
    int decrypt(ByteBuffer input, Loop loop) throws SSLException {
        if (!answered && input.hasRemaining()) {
            answered = true;
            if (input.get(0) != HANDSHAKE_RECORD && input.get(0) != ALERT_RECORD) {
                throw new NotTlsException();
            }
        }
        ByteBuffer plain = ByteBuffer.wrap(loop.plainBytes);
        boolean progress = true;
        while (progress && input.hasRemaining()) {
            progress = finish(engine.unwrap(input, plain)).bytesConsumed() > 0;
            if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                keep(0, encrypt(new Outbox(), loop), loop); // The handshake reads no further until it has had its say.
                progress = true;
            }
        }
        incomplete = input.hasRemaining() ? new byte[input.remaining()] : NOTHING;
        input.get(incomplete);
        return plain.position();
    }

    private SSLEngineResult finish(SSLEngineResult result) {
        for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
            task.run();
        }
        return result;
    }
}
