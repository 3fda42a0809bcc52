package io.muster.server.security;

import io.muster.client.Credentials;
import io.muster.protocol.net.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.CertificateParsingException;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.KeyPurposeId;

/** What a node shows and whom it trusts. It is checked as it is read, so that a mistake is not left to handshakes. */
record NodeCertificate(PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
    static final String FILE = "node.pem";
    static final String KEY_FILE = "node.key";

    static final String RENEW = "make a new one with `muster secure --renew`";

    private static final List<String> SERVER_AND_CLIENT_USE =
            List.of(KeyPurposeId.id_kp_serverAuth.getId(), KeyPurposeId.id_kp_clientAuth.getId());

    static NodeCertificate read(Path folder) throws IOException, GeneralSecurityException {
        NodeCertificate node = new NodeCertificate(
                Pem.readKey(folder.resolve(KEY_FILE)),
                Pem.readCertificates(folder.resolve(FILE)),
                Pem.readCertificates(folder.resolve(Credentials.AUTHORITY_FILE)));
        node.checkExpiry();
        node.checkIssuer();
        node.checkUses();
        node.checkKey();
        if (!namesNode(node.chain.getFirst())) {
            throw new CertificateException(FILE + " does not have the name " + Tls.NODE_NAME);
        }
        return node;
    }

    static boolean namesNode(X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names != null && names.contains(List.of(GeneralName.dNSName, Tls.NODE_NAME));
    }

    @Override
    public String toString() {
        return chain.getFirst().getSubjectX500Principal().getName();
    }

    /** The first moment at which somebody would refuse it: some clients also check the authority's own dates. */
    Instant expiry() {
        Stream<Date> ofIssuer = authorities.stream()
                .filter(authority -> authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
                .map(X509Certificate::getNotAfter)
                .max(Comparator.naturalOrder())
                .stream();
        return Stream.concat(chain.stream().map(X509Certificate::getNotAfter), ofIssuer)
                .map(Date::toInstant)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private void checkExpiry() throws CertificateException {
        if (Instant.now().isAfter(expiry())) {
            throw new CertificateException(FILE + " expired at " + expiry() + ": " + RENEW);
        }
    }

    private void checkIssuer() throws GeneralSecurityException {
        PKIXParameters trust = new PKIXParameters(authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
        trust.setRevocationEnabled(false);
        try {
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), trust);
        } catch (CertPathValidatorException e) {
            if (e.getReason() == CertPathValidatorException.BasicReason.NOT_YET_VALID) {
                throw new CertificateNotYetValidException(
                        FILE + " is not valid yet by this machine's clock, which says " + Instant.now());
            }
            throw new CertificateException(
                    Credentials.AUTHORITY_FILE + " does not vouch for " + FILE + ": " + e.getMessage(), e);
        }
    }

    /** A node is the server of its clients and a client of its peers. Open links would hide a fault until a restart. */
    private void checkUses() throws GeneralSecurityException {
        for (X509Certificate certificate : chain) {
            List<String> uses = certificate.getExtendedKeyUsage();
            if (uses != null && !uses.containsAll(SERVER_AND_CLIENT_USE)) {
                throw new CertificateException(FILE + " must be signed for both server and client use, or nodes cannot "
                        + "link: it needs the extended key usages serverAuth and clientAuth");
            }
        }
        boolean[] usage = chain.getFirst().getKeyUsage();
        if (usage != null && !usage[0]) {
            throw new CertificateException(FILE + " needs the key usage digitalSignature");
        }
    }

    private void checkKey() throws GeneralSecurityException {
        Signature signature =
                Signature.getInstance(key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : Authority.SIGNATURE);
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(chain.getFirst().getPublicKey());
        if (!signature.verify(signed)) {
            throw new CertificateException(KEY_FILE + " is not the key of " + FILE);
        }
    }
}
