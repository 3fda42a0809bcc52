package io.muster.ext.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import org.jspecify.annotations.Nullable;

/** Writes replies in version 2 or 3 of Redis's protocol. */
public final class Resp {
    private final ByteWriter out;
    private final int version;

    /** What comes before the writer's bytes, once a long stored value has been shown. */
    private Payload earlier = Payload.EMPTY;

    public Resp(ByteWriter out, int version) {
        this.out = out;
        this.version = version;
    }

    public ByteWriter out() {
        return out;
    }

    public int version() {
        return version;
    }

    /** Shows a stored value as a string. A long one is not copied, so the reply must be got by {@link #take}. */
    void stored(@Nullable Object value) {
        if (value instanceof Encoded encoded && Payload.isBulk(encoded.stringLength())) {
            line('$', Integer.toString(encoded.stringLength()));
            earlier = Payload.join(take(), encoded.stringInPlace());
            out.u8('\r').u8('\n');
        } else {
            bulk(Scalars.toBytes(value));
        }
    }

    int size() {
        return earlier.length() + out.size();
    }

    void clear() {
        earlier = Payload.EMPTY;
        out.clear();
    }

    Payload take() {
        Payload reply = earlier.isEmpty() ? out.takePayload() : Payload.join(earlier, out.takePayload());
        clear();
        return reply;
    }

    public void ok() {
        status("OK");
    }

    public void status(String text) {
        line('+', text);
    }

    /** The message may quote a user's text, whose line breaks must not pass for the end of the reply. */
    public void error(String message) {
        line('-', message.replace('\r', ' ').replace('\n', ' '));
    }

    public void integer(long number) {
        line(':', Long.toString(number));
    }

    /** A yes or no as Redis's own commands give it. */
    public void flag(boolean truth) {
        integer(truth ? 1 : 0);
    }

    public void bulk(String text) {
        bulk(text.getBytes(UTF_8));
    }

    public void bulk(byte @Nullable [] bytes) {
        if (bytes == null) {
            nil();
            return;
        }
        line('$', Integer.toString(bytes.length));
        int at = out.reserve(bytes.length + 2);
        System.arraycopy(bytes, 0, out.array(), at, bytes.length);
        out.array()[at + bytes.length] = '\r';
        out.array()[at + bytes.length + 1] = '\n';
    }

    public void nil() {
        line(version == 2 ? '$' : '_', version == 2 ? "-1" : "");
    }

    public void real(double number) {
        String text = Double.compare(number, -0.0) == 0 ? "-0" : Scalars.format(number);
        if (version == 2) {
            bulk(text);
        } else {
            line(',', text);
        }
    }

    /** Starts an array, whose items follow. */
    public Resp array(int items) {
        line('*', Integer.toString(items));
        return this;
    }

    /** Starts a map, whose keys and values follow in turn. */
    public Resp map(int entries) {
        line(version == 2 ? '*' : '%', Integer.toString(version == 2 ? 2 * entries : entries));
        return this;
    }

    private void line(char kind, String text) {
        out.u8(kind).raw(text.getBytes(UTF_8)).u8('\r').u8('\n');
    }
}
