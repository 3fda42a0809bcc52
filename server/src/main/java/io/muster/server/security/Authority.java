package io.muster.server.security;

import io.muster.protocol.net.Tls;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** One cluster's certificate authority. It signs for nodes and nobody else. */
record Authority(PrivateKey key, X509Certificate certificate) {
    static final String SIGNATURE = "SHA256withECDSA";

    private static final Duration LIFE = Duration.ofDays(30 * 365);

    /** For machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private static final List<String> USUAL_NAMES = List.of(Tls.NODE_NAME, "localhost", "127.0.0.1", "::1");
    private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}");

    static Authority create() throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        X500Principal name = new X500Principal("CN=Muster authority " + UUID.randomUUID());
        X509v3CertificateBuilder draft = draft(name, name, keys.getPublic(), LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new Authority(keys.getPrivate(), sign(draft, keys.getPrivate()));
    }

    /** Throws {@link IllegalArgumentException} for a host that is neither a name nor an IP address. */
    NodeCertificate issue(List<String> hosts, Duration life) throws IOException, GeneralSecurityException {
        GeneralName[] names = Stream.concat(USUAL_NAMES.stream(), hosts.stream())
                .distinct()
                .map(Authority::nameOf)
                .toArray(GeneralName[]::new);
        KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        KeyPair keys = newKeys();
        X500Principal subject = new X500Principal("CN=" + Tls.NODE_NAME);
        X509v3CertificateBuilder draft = draft(certificate.getSubjectX500Principal(), subject, keys.getPublic(), life)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
        return new NodeCertificate(keys.getPrivate(), List.of(sign(draft, key)), List.of(certificate));
    }

    private static GeneralName nameOf(String host) {
        if (IPAddress.isValid(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!HOST_NAME.matcher(host).matches()) {
            throw new IllegalArgumentException("'" + host + "' is neither a host's name nor an IP address");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, PublicKey key, Duration life)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        BigInteger serial = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        issuer, serial, Date.from(now.minus(BACKDATING)), Date.from(now.plus(life)), subject, key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(draft.build(new JcaContentSignerBuilder(SIGNATURE).build(key)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException("cannot sign with the authority's key", e);
        }
    }
}
