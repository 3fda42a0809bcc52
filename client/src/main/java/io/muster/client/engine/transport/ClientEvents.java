package io.muster.client.engine.transport;

import io.muster.protocol.Status;
import java.util.function.LongConsumer;

/** What a client's connections tell it that concerns all its requests. */
public interface ClientEvents {
    /** Runs an event under the client's lock, and gives it the time. The other methods are called inside it. */
    void handle(LongConsumer event);

    /** The node is overloaded, but is getting through its calls. */
    void heldInLine(long now);

    /** Gives up every request, as its deadline would. The client goes on. */
    void failAll(String why);

    /** Ends the client. None of the requests that are still open has been sent. */
    void refuseAll(Status status, String message);
}
