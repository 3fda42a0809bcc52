package io.muster.protocol.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertPathBuilderException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Whom a client trusts.
 *
 * @param name what a node's certificate must be for, or null for the host that was dialed
 */
public record Tls(SSLContext context, @Nullable String name) {
    /** In every node's certificate, wherever the node runs. No public authority signs for this domain. */
    public static final String NODE_NAME = "node.muster.internal";

    public static final String NOT_SPOKEN = "it does not speak TLS: leave the credentials out, or secure the node";

    private static final Pattern CERTIFICATE =
            Pattern.compile("-----BEGIN CERTIFICATE-----([^-]*)-----END CERTIFICATE-----");

    /** Why a handshake failed, for someone who has to put it right. */
    public static String explain(Throwable failure) {
        Throwable root = failure;
        boolean unknownIssuer = false;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            unknownIssuer |= cause instanceof CertPathBuilderException;
            root = cause;
        }
        if (root instanceof CertificateExpiredException) {
            return "its certificate was not accepted: it has expired (" + root.getMessage() + ")";
        }
        return unknownIssuer
                ? "its certificate was not accepted: another authority issued it. Are these another cluster's credentials?"
                : (root instanceof GeneralSecurityException ? "its certificate was not accepted: " : "")
                        + root.getMessage();
    }

    public static boolean isPem(String text) {
        return text.contains("-----BEGIN ");
    }

    /**
     * Trusts the nodes that an authority in this PEM text vouches for. Stores of secrets and their forms often turn line
     * breaks into spaces or escapes, so only the Base64 is read.
     *
     * @param source what an error calls the text
     */
    public static Tls trusting(String pem, String source) {
        try {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            Matcher blocks = CERTIFICATE.matcher(pem.replaceAll("\\\\[rn]", ""));
            while (blocks.find()) {
                byte[] encoded = Base64.getMimeDecoder().decode(blocks.group(1));
                Certificate certificate =
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded));
                trusted.setCertificateEntry(Integer.toString(trusted.size()), certificate);
            }
            if (trusted.size() == 0) {
                throw new CertificateException("it holds none");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            // The first handshake loads classes and builds tables, which should not count against a call's deadline.
            SSLEngine rehearsal = context.createSSLEngine();
            rehearsal.setUseClientMode(true);
            rehearsal.beginHandshake();
            return new Tls(context, NODE_NAME);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot read certificates from " + source + ": " + e, e);
        }
    }
}
