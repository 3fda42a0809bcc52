package io.muster.server.security;

import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.node.relay.Role;
import io.muster.node.status.CredentialStatus;
import io.muster.protocol.net.Tls;
import io.muster.server.net.StartFailure;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TLS 1.3 on every port. Nodes know each other by their certificate, and clients by their token. */
public final class TlsSecurity implements Security {
    private static final Logger LOG = LoggerFactory.getLogger(TlsSecurity.class);
    private static final long POLL_MILLIS = 500;
    private static final Duration WARN_BEFORE = Duration.ofDays(30);
    private static final ScheduledExecutorService POLLER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("credentials").daemon().factory());

    private static final AttributeKey<ChannelGroup> LINKS = AttributeKey.valueOf("links of its time");

    // Apart, so that a fault in one holds up no change of the other.
    private final Reloaded<TlsContexts> contexts;
    private final Reloaded<TokenFiles> tokens;
    private final WithdrawnTokens withdrawn;

    private volatile Credentials own;

    /** The links to other nodes. It is replaced after the contexts, and read before them, so no link outlives its proof. */
    private volatile ChannelGroup links = newLinks();

    private @Nullable String loggedExpiry;

    TlsSecurity(Path folder, WithdrawnTokens withdrawn) throws IOException, GeneralSecurityException {
        this.withdrawn = withdrawn;
        contexts = new Reloaded<>("certificate", TlsContexts.filesIn(folder), _ -> TlsContexts.read(folder));
        tokens = new Reloaded<>("tokens", TokenFiles.in(folder), inUse -> TokenFiles.read(folder, inUse, withdrawn));
        own = Credentials.ofPem(
                contexts.get().authority(), tokens.get().operators.first());
    }

    /**
     * Reads the {@code node} folder that {@link CredentialsFolder} made, or throws {@link StartFailure}. From then on it
     * follows the folder's changes.
     */
    public static Security read(Path folder, Path dataFolder) {
        try {
            TlsSecurity security =
                    new TlsSecurity(folder, new WithdrawnTokens(dataFolder, WithdrawnTokens.steadyClock()));
            var _ = POLLER.scheduleWithFixedDelay(security::poll, 0, POLL_MILLIS, TimeUnit.MILLISECONDS);
            return security;
        } catch (GeneralSecurityException e) {
            throw new StartFailure(
                    "cannot use the credentials in " + folder + ": " + e.getMessage(),
                    e instanceof CertificateNotYetValidException);
        } catch (IOException e) {
            throw new StartFailure("cannot read a node's credentials from " + folder + ": " + e);
        }
    }

    /** Once closed, it closes whatever is added. */
    private static ChannelGroup newLinks() {
        return new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    }

    void poll() {
        TlsContexts oldContexts = contexts.get();
        TokenFiles oldTokens = tokens.get();
        contexts.poll();
        tokens.poll();
        boolean renewed = !contexts.get().equals(oldContexts);
        if (renewed) {
            ChannelGroup old = links;
            links = newLinks();
            var _ = old.close(); // They open again, if their nodes can prove themselves anew.
            var _ = POLLER.schedule(oldContexts::release, 1, TimeUnit.MINUTES); // A handshake may be just beginning.
        }
        if (renewed || !tokens.get().equals(oldTokens)) {
            own = Credentials.ofPem(
                    contexts.get().authority(), tokens.get().operators.first());
        }
        String warning = expiryWarning(contexts.get().expiry(), Instant.now());
        if (warning != null && !warning.equals(loggedExpiry)) {
            LOG.warn("The node {}", warning);
        }
        loggedExpiry = warning;
    }

    @Override
    public void onFolderTaken() {
        withdrawn.beginSaving();
    }

    @Override
    public CredentialStatus status() {
        Instant expiry = contexts.get().expiry();
        Instant now = Instant.now();
        return new CredentialStatus(
                expiry.getEpochSecond(),
                now.isAfter(expiry),
                contexts.problem() != null || tokens.problem() != null,
                Stream.of(expiryWarning(expiry, now), contexts.problem(), tokens.problem())
                        .filter(Objects::nonNull)
                        .toList());
    }

    private static @Nullable String expiryWarning(Instant expiry, Instant now) {
        if (now.plus(WARN_BEFORE).isBefore(expiry)) {
            return null;
        }
        return "has a certificate that %s at %s: %s"
                .formatted(now.isAfter(expiry) ? "expired" : "expires", expiry, NodeCertificate.RENEW);
    }

    @Override
    public @Nullable Role roleOf(String token) {
        TokenFiles files = tokens.get();
        Role role = files.roleOf(token);
        return role == null ? null : role.heldBy(role.holder(), new Revocation(token, role, files));
    }

    @Override
    public Map<String, Long> tenantQuotas() {
        return tokens.get().tenantQuotas;
    }

    @Override
    public void guard(Channel accepted, Port port) {
        accepted.attr(LINKS).set(links);
        accepted.pipeline().addFirst(new TlsGate(() -> contexts.get().serving(port), port), new TlsEnding());
    }

    /** The handshake has checked the issuer. The name matters if that authority also signs for others. */
    @Override
    public boolean isNode(Channel accepted) {
        try {
            SslHandler tls = accepted.pipeline().get(SslHandler.class);
            boolean isNode = NodeCertificate.namesNode(
                    (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
            if (isNode) {
                accepted.attr(LINKS).get().add(accepted);
            }
            return isNode;
        } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
            return false;
        }
    }

    @Override
    public void dial(Channel connected, Consumer<String> refused) {
        links.add(connected);
        // Without a port, no session is kept: every link proves the certificate anew.
        SslHandler tls = contexts.get().dialing().newHandler(connected.alloc(), Tls.NODE_NAME, -1);
        tls.handshakeFuture().addListener(handshake -> {
            if (handshake.cause() instanceof NotSslRecordException) {
                refused.accept(Tls.NOT_SPOKEN);
            } else if (handshake.cause() instanceof SSLException failure) {
                refused.accept(Tls.explain(failure));
            }
        });
        connected.pipeline().addFirst(tls, new TlsEnding());
    }

    @Override
    public Muster.Builder client() {
        return Muster.builder().credentials(own);
    }

    @Override
    public String toString() {
        return "TLS by " + (TlsContexts.PROVIDER == SslProvider.JDK ? "the JDK" : OpenSsl.versionString());
    }

    /** Asked at every frame of one connection, so it checks the token only when the files have changed. */
    private final class Revocation implements BooleanSupplier {
        private final String token;
        private final Role granted;
        private TokenFiles checked;
        private boolean revoked;

        Revocation(String token, Role granted, TokenFiles checked) {
            this.token = token;
            this.granted = granted;
            this.checked = checked;
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean getAsBoolean() {
            TokenFiles files = tokens.get();
            if (files != checked) {
                checked = files;
                revoked = !granted.equals(files.roleOf(token));
            }
            return revoked;
        }
    }
}
