package io.muster.storage.disk;

import java.io.IOException;

/** A disk that refuses every change, and has no mark. */
public abstract class UnwritableDisk implements Disk {
    static IOException readOnly() {
        return new IOException("the folder is open only for reading");
    }

    @Override
    public void rename(String from, String to) throws IOException {
        throw readOnly();
    }

    @Override
    public void delete(String name) throws IOException {
        throw readOnly();
    }

    @Override
    public void syncDirectory() {}

    @Override
    public long freeBytes() {
        return 0;
    }

    @Override
    public byte[] readMark() {
        return new byte[0];
    }

    @Override
    public void writeMark(byte[] mark) throws IOException {
        throw readOnly();
    }
}
