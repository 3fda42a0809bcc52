package io.muster.server.security;

import io.muster.client.Muster;
import io.muster.node.relay.Role;
import io.muster.node.status.CredentialStatus;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.function.Consumer;

/** See {@link Security#NONE}. */
final class NoSecurity implements Security {
    @Override
    public Role roleOf(String token) {
        return Role.OPERATOR;
    }

    @Override
    public Map<String, Long> tenantQuotas() {
        return Map.of();
    }

    @Override
    public void guard(Channel accepted, Port port) {}

    @Override
    public void onFolderTaken() {}

    @Override
    public boolean isNode(Channel accepted) {
        return true;
    }

    @Override
    public void dial(Channel connected, Consumer<String> refused) {}

    @Override
    public CredentialStatus status() {
        return CredentialStatus.NONE;
    }

    @Override
    public Muster.Builder client() {
        return Muster.builder();
    }

    @Override
    public String toString() {
        return "no TLS";
    }
}
