package io.muster.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.muster.protocol.Status;
import io.muster.server.net.FrameReader;

/** A node's ports, by the protocol that each speaks. */
public enum Port {
    MAIN,
    REDIS,
    HTTP;

    private static final String NEEDS_TLS = "this port needs TLS and a token";

    /** What someone who comes without TLS is told, in the protocol they expect. */
    byte[] plaintextRefusal() {
        return switch (this) {
            case MAIN -> FrameReader.goodbye(Status.DENIED, NEEDS_TLS + ": give credentials from `muster secure`");
            case REDIS -> ("-ERR " + NEEDS_TLS + "\r\n").getBytes(US_ASCII);
            case HTTP ->
                ("HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n" + NEEDS_TLS + ": use https\n")
                        .getBytes(US_ASCII);
        };
    }
}
