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

    /** Answers a read of the group's eras, which its replica knows and its state does not. */
    default void sendEras(int origin, long tag, int slot) {}

    /** Many answers have been sent, which should not wait for the end of the turn. */
    default void hurry() {}

    /** The call waits in its object, and its answer will follow. */
    default void parked(int origin, long tag) {}

    /** The call came as a first copy, but has been made before. */
    default void repeated(int origin, long tag) {}

    /** Whether there is no room for results just now, and the read has been told to come back instead of being run. */
    default boolean putsOffRead(int origin, long tag) {
        return false;
    }
}
