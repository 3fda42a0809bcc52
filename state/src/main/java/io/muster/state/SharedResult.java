package io.muster.state;

/** The bytes of a result that one or more records hold. Which records share them is not replicated state. */
final class SharedResult {
    final byte[] bytes;

    /** Its place among its pool's recent results. */
    final int place;

    int holders;

    /** What its holders know it by. */
    int handle;

    /** The latest image that these bytes were written to, and their position among that image's results. */
    int writtenIn = -1;

    int position;

    private long hash;

    SharedResult(byte[] bytes, int place) {
        this.bytes = bytes;
        this.place = place;
    }

    long contentHash() {
        if (hash == 0) {
            hash = Hashes.of(bytes, 0, bytes.length);
        }
        return hash;
    }
}
