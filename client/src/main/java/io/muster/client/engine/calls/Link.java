package io.muster.client.engine.calls;

/** A stream of bytes to a node. No method may block, or call the listener before it returns. */
public interface Link {
    /**
     * Queues one whole frame, with its length, and keeps the array.
     *
     * @param alone whether nothing else is under way, so that holding the frame for others to join would gain nothing
     * @return false to ask for no more calls until {@link Listener#drained()}
     */
    boolean send(byte[] frame, boolean alone);

    /**
     * As {@link #send(byte[], boolean)}. If a lent array has been changed, either this throws {@link
     * LentArrayChangedException} and sends nothing, or the link breaks before the frame's end.
     */
    default boolean send(SplicedBytes frame, boolean alone) {
        return send(frame.toArray(), alone);
    }

    void close();

    /** What happens to a link. Events after it has been closed are ignored. */
    interface Listener {
        /** The stream's next bytes, cut anywhere. The array is not kept. */
        void received(byte[] bytes, int offset, int length);

        /** Whether a node of this cluster would be accepted, for a link that has several to choose from. */
        default boolean accepts(String clusterId) {
            return true;
        }

        /** Comes before a welcome, from a link to a name: the address that it has reached. */
        default void resolved(String reached) {}

        /** The node took bytes that had been held up, which shows that it is alive. */
        void progressed();

        /** Everything queued has been written, after {@link Link#send} returned false. */
        void drained();

        /** The link broke, or could not be opened. */
        void closed(String reason);

        /** The link failed in a way that trying again will not mend, such as a certificate that is not trusted. */
        void rejected(String reason);
    }
}
