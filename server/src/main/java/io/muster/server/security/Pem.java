package io.muster.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.TextFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Certificates and keys as text. */
final class Pem {
    private Pem() {}

    static List<X509Certificate> readCertificates(Path file) throws IOException, GeneralSecurityException {
        try (InputStream in = new ByteArrayInputStream(TextFile.read(file).getBytes(UTF_8))) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("it is empty");
            }
            return certificates;
        } catch (CertificateException e) {
            throw new CertificateException(file.getFileName() + " holds no certificate: " + e.getMessage(), e);
        }
    }

    static PrivateKey readKey(Path file) throws IOException, GeneralSecurityException {
        try (PEMParser parser = new PEMParser(new StringReader(TextFile.read(file)))) {
            if (parser.readObject() instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter().getPrivateKey(key);
            }
            throw new GeneralSecurityException(file.getFileName() + " holds no unencrypted PKCS #8 key");
        } catch (IllegalStateException damaged) {
            throw new GeneralSecurityException(file.getFileName() + " is damaged", damaged);
        }
    }

    static String of(X509Certificate certificate) throws IOException, GeneralSecurityException {
        return text(new PemObject("CERTIFICATE", certificate.getEncoded()));
    }

    static String of(PrivateKey key) throws IOException {
        return text(new PemObject("PRIVATE KEY", key.getEncoded()));
    }

    private static String text(PemObject object) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }
}
