package io.muster.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.Namespace;
import io.muster.client.RunToken;
import io.muster.node.relay.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadTest {
    private static final String NEXT = Tokens.generate();
    private static final Namespace RUN = new Namespace("forest:1", "night é", 7);

    private CredentialsFolder folder;
    private TlsSecurity security;
    private String first;
    private Instant now = Instant.EPOCH;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        folder = new CredentialsFolder(root);
        folder.create(List.of(), Duration.ofDays(2));
        security = startNode();
        first = Files.readString(folder.worker().resolve("token")).strip();
    }

    @Test
    void aRemovedTokenEndsItsConnectionsAndItsRunTokens() throws IOException {
        Role worker = security.roleOf(first);
        Role run = security.roleOf(RunToken.derive(first, RUN));
        write("worker.tokens", first + "\n" + NEXT);
        settle();
        Role next = security.roleOf(NEXT);
        assertThat(List.of(worker, run, next)).noneMatch(Role::isRevoked);

        write("worker.tokens", NEXT);
        settle();
        assertThat(List.of(worker, run)).allMatch(Role::isRevoked);
        assertThat(next.isRevoked()).isFalse();
        assertThat(security.roleOf(first)).isNull();
    }

    @Test
    void aFileThatIsBeingWrittenIsNotUsed() throws IOException {
        write("worker.tokens", NEXT.substring(0, 20));
        settle();
        assertThat(security.roleOf(NEXT.substring(0, 20))).isNull();
        assertThat(security.roleOf(first)).isNotNull();
        assertThat(security.status().warnings().toString()).contains("may be half written");

        write("worker.tokens", NEXT.substring(0, 20) + "\n");
        settle();
        assertThat(security.roleOf(NEXT.substring(0, 20))).isNotNull();
    }

    @Test
    void aNewFileThatIsBeingWrittenIsNotUsed() throws IOException {
        Files.move(folder.node().resolve("worker.tokens"), folder.node().resolve("worker.tokens.old"));
        write("worker.tokens", NEXT.substring(0, 20));
        settle();
        assertThat(security.roleOf(NEXT.substring(0, 20))).isNull();
        assertThat(security.status().warnings().toString()).contains("may be half written");
    }

    @Test
    void anOldFileThatIsCopiedBackRevivesNoTokenEvenAfterARestart() throws Exception {
        write("worker.tokens", NEXT + "\n");
        settle();
        write("worker.tokens", NEXT + "\n" + Tokens.generate() + "\n");
        settle();
        now = now.plus(WithdrawnTokens.GRACE).plusMillis(1);
        write("worker.tokens", first + "\n");
        settle();
        assertThat(security.roleOf(first)).isNull();
        assertThat(security.roleOf(RunToken.derive(first, RUN))).isNull();
        assertThat(security.roleOf(NEXT)).isNotNull();
        assertThat(security.status().warnings().toString())
                .contains("token 1 of worker.tokens was withdrawn")
                .doesNotContain(first);

        assertThatThrownBy(this::startNode).hasMessageContaining("was withdrawn");
        assertThat(folder.root().resolve("withdrawn-tokens")).content().doesNotContain(first);
        Files.delete(folder.root().resolve("withdrawn-tokens"));
        assertThat(startNode().roleOf(first)).isNotNull();
    }

    @Test
    void aTokenThatWasRemovedWhileTheNodeWasDownStaysWithdrawn() throws Exception {
        write("worker.tokens", NEXT + "\n");
        security = startNode();
        now = now.plus(WithdrawnTokens.GRACE).plusMillis(1);

        write("worker.tokens", first + "\n" + NEXT + "\n");
        settle();

        assertThat(security.roleOf(first)).isNull();
    }

    @Test
    void aTokenThatWasWithdrawnWhileTheClockWasAheadStaysWithdrawn() throws IOException {
        now = now.plusSeconds(9 * 3600);
        write("worker.tokens", NEXT + "\n");
        settle();
        now = now.minusSeconds(8 * 3600);
        write("worker.tokens", first + "\n");
        settle();
        assertThat(security.roleOf(first)).isNull();
        assertThatThrownBy(this::startNode).hasMessageContaining("was withdrawn");
    }

    @Test
    void aFileThatIsCaughtBetweenTwoLinesWithdrawsNothingForGood() throws IOException {
        write("worker.tokens", NEXT + "\n");
        settle();
        write("worker.tokens", NEXT + "\n" + first + "\n");
        settle();
        now = now.plus(WithdrawnTokens.GRACE).plusMillis(1);
        write("worker.tokens", first + "\n");
        settle();
        assertThat(security.roleOf(first)).isNotNull();
        assertThat(security.status().reloadFailing()).isFalse();
    }

    @Test
    void aMountedSecretNeedsNoLineBreak() throws IOException {
        write("secret", "the-workers-next-token");
        Files.createSymbolicLink(folder.node().resolve("next"), Path.of("secret"));
        Files.move(
                folder.node().resolve("next"), folder.node().resolve("worker.tokens"), StandardCopyOption.ATOMIC_MOVE);
        settle();
        assertThat(security.roleOf("the-workers-next-token")).isNotNull();
        assertThat(security.roleOf(first)).isNull();
    }

    @Test
    void aCertificateForServersOnlyIsNotTakenUp() throws Exception {
        NodeCertificate good = NodeCertificate.read(folder.node());
        X509CertificateHolder serverOnly = new X509v3CertificateBuilder(
                        new JcaX509CertificateHolder(good.chain().getFirst()))
                .replaceExtension(
                        Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .build(new JcaContentSignerBuilder(Authority.SIGNATURE)
                        .build(Pem.readKey(folder.authority().resolve("ca.key"))));
        write("node.pem", Pem.of(new JcaX509CertificateConverter().getCertificate(serverOnly)));
        settle();
        assertThat(security.status().reloadFailing()).isTrue();
        assertThat(security.status().warnings().toString()).contains("both server and client use");
    }

    @Test
    void aBrokenFileIsReportedAndHoldsUpNoOtherChange() throws Exception {
        long expiry = security.status().expiresAtSeconds();
        write("node.key", "nonsense");
        write("worker.tokens", NEXT);
        settle();
        assertThat(security.roleOf(NEXT)).isNotNull();
        assertThat(security.status().expiresAtSeconds()).isEqualTo(expiry);
        assertThat(security.status().warnings().toString()).contains("expires at", "node.key holds no");

        Files.delete(folder.node().resolve("worker.tokens"));
        folder.renew(List.of(), Duration.ofDays(100));
        settle();
        assertThat(security.roleOf(NEXT)).isNotNull();
        assertThat(Instant.ofEpochSecond(security.status().expiresAtSeconds()))
                .isAfter(Instant.now().plus(Duration.ofDays(99)));
        assertThat(security.status().warnings()).singleElement().asString().contains("worker.tokens");

        write("worker.tokens", NEXT);
        settle();
        assertThat(security.status().reloadFailing()).isFalse();
    }

    @Test
    void aRunTokenCanNeitherBeAlteredNorSignOthers() {
        String token = RunToken.derive(first, RUN);
        assertThat(security.roleOf(token).run()).isEqualTo(new Role.Run("forest:1", "night é", 7));

        Namespace other = new Namespace("forest:1", "night é", 8);
        String signature = token.substring(token.lastIndexOf('.'));
        assertThat(List.of(
                        RunToken.derive(first, other).replaceFirst("\\.\\w{64}$", signature),
                        RunToken.derive(token, other),
                        RunToken.derive(NEXT, RUN),
                        "run.A" + signature))
                .allMatch(forged -> security.roleOf(forged) == null);
    }

    @Test
    void anOperatorsRunTokenIsNoOperator() throws IOException {
        String operators = Files.readString(folder.operator().resolve("token")).strip();
        assertThat(security.roleOf(RunToken.derive(operators, RUN)).isOperator())
                .isFalse();
    }

    private TlsSecurity startNode() throws Exception {
        TlsSecurity started = new TlsSecurity(folder.node(), new WithdrawnTokens(folder.root(), () -> now));
        started.onFolderTaken();
        return started;
    }

    private void write(String name, String text) throws IOException {
        Files.writeString(folder.node().resolve(name), text);
    }

    private void settle() {
        security.poll();
        security.poll();
    }
}
