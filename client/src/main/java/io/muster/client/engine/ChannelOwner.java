package io.muster.client.engine;

import io.muster.protocol.eras.SeenEras;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Takes the answers that a client's connections bring. */
interface ChannelOwner {
    /** As {@link ClientEvents#handle}. The methods that tell of frames are called inside it. */
    void handle(LongConsumer event);

    void replied(long requestId, Result result, long now);

    void partReplied(long requestId, int place, Result result, long now);

    void heldInLine(long now);

    void routesReceived(Routes routes);

    /** Thread-safe. */
    Optional<String> clusterId();

    /** The default one, until a namespace's name has been looked up. */
    long knownNamespace();

    SeenEras seenEras();
}
