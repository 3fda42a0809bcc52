package io.muster.state.core;

/** Where a group's answers go. A call's return address is the relay it came from (origin) and its tag there. */
public interface Replies {
    /** For backups, which apply calls but answer nobody. */
    Replies NONE = new Replies() {
        @Override
        public void send(int origin, long tag, byte[] result) {}

        @Override
        public void send(int origin, long tag, long value) {}
    };

    /** The result is a status code and then a value or message. It never changes, and equal arrays are sent once. */
    void send(int origin, long tag, byte[] result);

    /** A successful result that is one long. */
    void send(int origin, long tag, long value);

    /** One result for calls whose tags are consecutive. */
    default void send(int origin, long firstTag, int count, byte[] result) {
        for (int i = 0; i < count; i++) {
            send(origin, firstTag + i, result);
        }
    }

    /** A long for each of such calls, which is a step more than the one before. */
    default void send(int origin, long firstTag, int count, long first, long step) {
        for (int i = 0; i < count; i++) {
            send(origin, firstTag + i, first + i * step);
        }
    }

    /** Answers a read of the group's eras, which its replica knows and its state does not. */
    default void sendEras(int origin, long tag, int slot) {}

    /** Many answers have been sent, which should not wait for the end of the turn. */
    default void hurry() {}

    /** Calls whose tags are consecutive wait in their object, and their answers will follow. */
    default void parked(int origin, long firstTag, int count) {}

    /** The call came as a first copy, but has been made before. */
    default void repeated(int origin, long tag) {}

    /** Whether there is no room for results just now, and the read has been told to come back instead of being run. */
    default boolean putsOffRead(int origin, long tag) {
        return false;
    }

    /** Replies that pass ranges on whole, and take a single call as a range of one. */
    interface InRanges extends Replies {
        @Override
        void send(int origin, long firstTag, int count, byte[] result);

        @Override
        void send(int origin, long firstTag, int count, long first, long step);

        @Override
        default void send(int origin, long tag, byte[] result) {
            send(origin, tag, 1, result);
        }

        @Override
        default void send(int origin, long tag, long value) {
            send(origin, tag, 1, value, 0);
        }
    }
}
