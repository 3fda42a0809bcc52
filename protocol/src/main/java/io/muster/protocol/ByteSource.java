package io.muster.protocol;

/** Bytes that lie outside any one array, as in a direct buffer. They must not change while they are read. */
@FunctionalInterface
public interface ByteSource {
    void copyTo(int from, byte[] target, int at, int length);
}
