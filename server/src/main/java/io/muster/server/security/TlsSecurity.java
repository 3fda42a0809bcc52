package io.muster.server.security;

import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.client.net.Tls;
import io.muster.node.relay.Role;
import io.muster.server.StartFailure;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 on every port. Nodes know each other by their certificate, and clients by their token. */
public final class TlsSecurity implements Security {
    /** BoringSSL is bundled for the common platforms. Its engines are freed as their connections close. */
    private static final SslProvider PROVIDER = OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK;

    private final Tokens workers;
    private final Tokens operators;
    private final Credentials own;
    private final SslContext mainPort;
    private final SslContext sidePorts;
    private final SslContext dialing;

    private TlsSecurity(Path folder) throws IOException, GeneralSecurityException {
        NodeCertificate node = NodeCertificate.read(folder);
        workers = Tokens.read(folder.resolve(Tokens.WORKERS_FILE));
        operators = Tokens.read(folder.resolve(Tokens.OPERATORS_FILE));
        if (workers.overlap(operators)) {
            throw new GeneralSecurityException("a worker's token is also an operator's");
        }
        own = Credentials.of(folder.resolve(Credentials.AUTHORITY_FILE), operators.first());
        mainPort = build(SslContextBuilder.forServer(node.key(), node.chain()).clientAuth(ClientAuth.OPTIONAL), node);
        // Asked for a certificate, a browser would pass the question on to its user.
        sidePorts = build(SslContextBuilder.forServer(node.key(), node.chain()), node);
        dialing = build(
                SslContextBuilder.forClient()
                        .keyManager(node.key(), node.chain())
                        .endpointIdentificationAlgorithm("HTTPS"),
                node);
    }

    /** Reads the {@code node} folder that {@link CredentialsFolder} made, or throws {@link StartFailure}. */
    public static Security read(Path folder) {
        try {
            return new TlsSecurity(folder);
        } catch (GeneralSecurityException e) {
            throw new StartFailure("cannot use the credentials in " + folder + ": " + e.getMessage());
        } catch (IOException e) {
            throw new StartFailure("cannot read a node's credentials from " + folder + ": " + e);
        }
    }

    private static SslContext build(SslContextBuilder builder, NodeCertificate node) throws SSLException {
        return builder.sslProvider(PROVIDER)
                .protocols("TLSv1.3")
                .trustManager(node.authorities())
                .build();
    }

    @Override
    public @Nullable Role roleOf(String token) {
        boolean worker = workers.contain(token);
        return operators.contain(token) ? Role.OPERATOR : worker ? Role.CLIENT : null;
    }

    @Override
    public void guard(Channel accepted, Port port) {
        accepted.pipeline().addFirst(new TlsGate(port == Port.MAIN ? mainPort : sidePorts, port), new TlsEnding());
    }

    /** The handshake has checked the issuer. The name matters if that authority also signs for others. */
    @Override
    public boolean isNode(Channel accepted) {
        try {
            SslHandler tls = accepted.pipeline().get(SslHandler.class);
            return NodeCertificate.namesNode(
                    (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
            return false;
        }
    }

    @Override
    public void dial(Channel connected, Consumer<String> refused) {
        // Without a port, no session is kept: every link proves the certificate anew.
        SslHandler tls = dialing.newHandler(connected.alloc(), Tls.NODE_NAME, -1);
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
        return "TLS by " + (PROVIDER == SslProvider.JDK ? "the JDK" : OpenSsl.versionString());
    }
}
