package io.muster.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.Credentials;
import io.muster.client.Namespace;
import io.muster.server.net.StartFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a start makes of the files of credentials. */
class CredentialFilesTest {
    private CredentialsFolder folder;

    @BeforeEach
    void create(@TempDir Path root) throws Exception {
        folder = new CredentialsFolder(root);
        folder.create(List.of(), Duration.ofDays(2));
    }

    @Test
    void aByteOrderMarkChangesNothing() throws Exception {
        try (Stream<Path> files = Files.walk(folder.root())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.writeString(file, "\uFEFF" + Files.readString(file));
            }
        }
        String runToken = Credentials.read(folder.worker()).runToken(new Namespace("forest:1", "night\r", 7));
        TlsSecurity node = new TlsSecurity(folder.node(), new WithdrawnTokens(folder.root(), Instant::now));
        assertThat(node.roleOf(runToken).run().name()).isEqualTo("night\r");
    }

    @Test
    void aFileInAnotherEncodingIsNamed() throws Exception {
        Files.writeString(
                folder.node().resolve("worker.tokens"), "# für Zürich\n", ISO_8859_1, StandardOpenOption.APPEND);
        assertThatThrownBy(this::startNode).hasMessageContaining("worker.tokens is not UTF-8");
    }

    @Test
    void aClockThatIsBehindTheCertificateIsWorthAnotherStart() throws Exception {
        X509Certificate good = NodeCertificate.read(folder.node()).chain().getFirst();
        var future = new JcaX509v3CertificateBuilder(
                        good.getIssuerX500Principal(),
                        good.getSerialNumber(),
                        Date.from(Instant.now().plus(Duration.ofDays(1))),
                        good.getNotAfter(),
                        good.getSubjectX500Principal(),
                        good.getPublicKey())
                .build(new JcaContentSignerBuilder(Authority.SIGNATURE)
                        .build(Pem.readKey(folder.authority().resolve("ca.key"))));
        Files.writeString(
                folder.node().resolve("node.pem"), Pem.of(new JcaX509CertificateConverter().getCertificate(future)));
        assertThatThrownBy(this::startNode)
                .hasMessageContaining("this machine's clock")
                .isInstanceOfSatisfying(
                        StartFailure.class,
                        failure -> assertThat(failure.mayPass()).isTrue());
    }

    private void startNode() {
        TlsSecurity.read(folder.node(), folder.root());
    }
}
