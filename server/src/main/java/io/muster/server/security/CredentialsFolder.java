package io.muster.server.security;

import static io.muster.client.Credentials.AUTHORITY_FILE;
import static io.muster.client.Credentials.TOKEN_FILE;

import io.muster.client.Credentials;
import io.muster.protocol.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that secures one cluster, in a folder for each kind of holder. Only the owner can read any of it. */
public record CredentialsFolder(Path root) {
    public static final Duration USUAL_LIFE = Duration.ofDays(3650);

    private static final String AUTHORITY_KEY_FILE = "ca.key";

    public Path worker() {
        return root.resolve("worker");
    }

    public Path operator() {
        return root.resolve("operator");
    }

    public Path node() {
        return root.resolve("node");
    }

    public Path authority() {
        return root.resolve("authority");
    }

    /** Reads any holder's folder. A node's gives an operator's credentials, for commands that run beside the node. */
    public static Credentials readAny(Path folder) {
        Path tokens = folder.resolve(Tokens.OPERATORS_FILE);
        try {
            return Files.exists(tokens)
                    ? Credentials.of(
                            folder.resolve(AUTHORITY_FILE), Tokens.read(tokens).first())
                    : Credentials.read(folder);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read an operator's token from " + folder + ": " + e, e);
        }
    }

    /** Whether any of the folders is there. */
    public boolean exists() {
        return holders().anyMatch(Files::exists);
    }

    /**
     * Makes a new authority, node certificate and tokens. It overwrites nothing.
     *
     * @param hosts more names for the node certificate, for tools that insist on the name they dialed
     */
    public void create(List<String> hosts, Duration life) throws IOException, GeneralSecurityException {
        Authority authority = Authority.create();
        NodeCertificate certificate = authority.issue(hosts, life);
        Files.createDirectories(root);
        for (Path folder : holders().toList()) {
            createHolder(folder, Pem.of(authority.certificate()));
        }
        write(authority(), AUTHORITY_KEY_FILE, Pem.of(authority.key()));
        writeNode(certificate);
        writeToken(worker(), Tokens.WORKERS_FILE);
        writeToken(operator(), Tokens.OPERATORS_FILE);
    }

    /** Replaces the node certificate and its key. What workers and operators hold stays good. */
    public void renew(List<String> hosts, Duration life) throws IOException, GeneralSecurityException {
        Authority authority = new Authority(
                Pem.readKey(authority().resolve(AUTHORITY_KEY_FILE)),
                Pem.readCertificates(authority().resolve(AUTHORITY_FILE)).getFirst());
        writeNode(authority.issue(hosts, life));
    }

    /** Returns the folder for whatever monitors the cluster. */
    public Path addMonitor() throws IOException, GeneralSecurityException {
        return addLimited(LimitedTokens.MONITOR, LimitedTokens.MONITOR);
    }

    /** Returns the tenant's folder. The quota is as people type it, or null for none. */
    public Path addTenant(String prefix, @Nullable String quota) throws IOException, GeneralSecurityException {
        LimitedTokens.requirePrefix(prefix, "a tenant");
        return addLimited(
                LimitedTokens.TENANT + "-" + prefix.replaceFirst("[._-]+$", ""),
                String.join(" ", LimitedTokens.TENANT, prefix, quota == null ? LimitedTokens.UNLIMITED : quota));
    }

    public Path limitedTokens() {
        return node().resolve(LimitedTokens.FILE);
    }

    private Path addLimited(String name, String terms) throws IOException, GeneralSecurityException {
        String token = Tokens.generate();
        String earlier = Files.exists(limitedTokens()) ? TextFile.read(limitedTokens()) : "";
        String text = (earlier.stripTrailing() + "\n" + token + " " + terms + "\n").stripLeading();
        LimitedTokens.parse(text);
        Path holder = root.resolve(name);
        if (Files.exists(holder)) {
            throw new GeneralSecurityException(
                    holder + " exists. To change what its token may do, edit " + limitedTokens());
        }
        createHolder(holder, Files.readString(node().resolve(AUTHORITY_FILE)));
        write(holder, TOKEN_FILE, token + "\n");
        write(node(), LimitedTokens.FILE, text);
        return holder;
    }

    private static void createHolder(Path folder, String authority) throws IOException {
        Files.createDirectory(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        write(folder, AUTHORITY_FILE, authority);
    }

    private Stream<Path> holders() {
        return Stream.of(authority(), node(), operator(), worker());
    }

    private void writeNode(NodeCertificate certificate) throws IOException, GeneralSecurityException {
        write(node(), NodeCertificate.KEY_FILE, Pem.of(certificate.key()));
        write(node(), NodeCertificate.FILE, Pem.of(certificate.chain().getFirst()));
    }

    private void writeToken(Path holder, String nodesFile) throws IOException {
        String line = Tokens.generate() + "\n";
        write(holder, TOKEN_FILE, line);
        write(node(), nodesFile, line);
    }

    private static void write(Path folder, String name, String text) throws IOException {
        Path draft = Files.createTempFile(
                folder,
                name,
                ".new",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.move(Files.writeString(draft, text), folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
}
