package io.muster.server.security;

import io.muster.client.Muster;
import io.muster.node.relay.Role;
import io.muster.node.status.CredentialStatus;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whom a node trusts, on all its ports. Thread-safe. */
public interface Security {
    /** Plain TCP, and everyone is an operator or a node as they please. */
    Security NONE = new NoSecurity();

    /** Null if the token is refused. */
    @Nullable
    Role roleOf(String token);

    /** The bytes that all the namespaces with each prefix may hold together. */
    Map<String, Long> tenantQuotas();

    /** Call it for a new connection before anything can be read from it, and write nothing until something has been. */
    void guard(Channel accepted, Port port);

    /** Whether the other end of a guarded connection has shown that it is a node. */
    boolean isNode(Channel accepted);

    /** Prepares a fresh connection to a peer. If the peer is not to be trusted, {@code refused} hears why. */
    void dial(Channel connected, Consumer<String> refused);

    /** The node has opened and locked its data folder, so notes may be kept there. */
    void onFolderTaken();

    CredentialStatus status();

    /** A client with an operator's rights. */
    Muster.Builder client();
}
