package io.muster.server.security;

import io.muster.node.relay.Role;
import io.muster.protocol.TextFile;
import io.muster.server.text.SizeText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of tenants and monitors. They have a file of their own, which may be missing, because release 0.6.0 would
 * refuse such a line among the workers' tokens.
 *
 * @param realPath changes when a link is turned to a finished file, and is null if there is none
 */
record LimitedTokens(List<Line> lines, @Nullable Path realPath) {
    static final String FILE = "limited.tokens";
    static final String MONITOR = "monitor";
    static final String TENANT = "tenant";
    static final String UNLIMITED = "unlimited";

    private static final Pattern PREFIX = Pattern.compile("\\p{Alnum}[\\w.-]{0,99}");
    private static final long LEAST_QUOTA_BYTES = 1 << 20;

    record Line(String token, Role role, long quotaBytes) {}

    static LimitedTokens read(Path file, @Nullable LimitedTokens inUse) throws IOException, GeneralSecurityException {
        if (!Files.exists(file)) {
            return new LimitedTokens(List.of(), null);
        }
        String text = TextFile.read(file);
        Path realPath = file.toRealPath();
        boolean isGrowing = inUse != null && (inUse.realPath == null || realPath.equals(inUse.realPath));
        if (isGrowing && !text.isEmpty() && !text.endsWith("\n")) {
            throw Tokens.halfWritten(file);
        }
        return new LimitedTokens(parse(text), realPath);
    }

    /** An error never quotes a line, since that holds a token. */
    static List<Line> parse(String text) throws GeneralSecurityException {
        List<Line> lines = new ArrayList<>();
        List<String> rows = Tokens.withoutComments(text);
        for (int i = 0; i < rows.size(); i++) {
            if (!rows.get(i).isEmpty()) {
                String where = "line " + (i + 1) + " of " + FILE;
                Line line = lineOf(rows.get(i).split("\\s+", 4), where);
                for (Line earlier : lines) {
                    requireApart(line, earlier, where);
                }
                lines.add(line);
            }
        }
        return lines;
    }

    private static Line lineOf(String[] words, String where) throws GeneralSecurityException {
        boolean isMonitor = words.length == 2 && words[1].equals(MONITOR);
        if (!Tokens.isToken(words[0]) || !(isMonitor || (words.length == 4 && words[1].equals(TENANT)))) {
            throw new GeneralSecurityException(where + " must be `TOKEN monitor` or `TOKEN tenant PREFIX QUOTA`");
        } else if (isMonitor) {
            return new Line(words[0], Role.MONITOR, Long.MAX_VALUE);
        }
        requirePrefix(words[2], where);
        long quota = words[3].equals(UNLIMITED)
                ? Long.MAX_VALUE
                : SizeText.parse(words[3]).orElse(0);
        if (quota < LEAST_QUOTA_BYTES) {
            throw new GeneralSecurityException(where + " needs a quota of at least 1MiB, or the word " + UNLIMITED);
        }
        return new Line(words[0], Role.ofTenant(words[2]), quota);
    }

    static void requirePrefix(String prefix, String whose) throws GeneralSecurityException {
        if (!PREFIX.matcher(prefix).matches()) {
            throw new GeneralSecurityException(whose + " needs a prefix that is a letter or digit, and then up to 99 of"
                    + " those, dots, dashes and underscores");
        }
    }

    /** One tenant may have several tokens, so that a new one can come into use before the old one goes. */
    private static void requireApart(Line line, Line earlier, String where) throws GeneralSecurityException {
        String prefix = line.role.prefix();
        String other = earlier.role.prefix();
        if (line.token.equals(earlier.token)) {
            throw new GeneralSecurityException(where + " repeats a token");
        } else if (prefix == null || other == null) {
            return;
        } else if (prefix.equals(other) && line.quotaBytes != earlier.quotaBytes) {
            throw new GeneralSecurityException(where + " gives the tenant " + prefix + " a second quota");
        } else if (!prefix.equals(other) && (prefix.startsWith(other) || other.startsWith(prefix))) {
            throw new GeneralSecurityException(
                    where + " has the prefix " + prefix + ", which would share namespaces with the tenant " + other);
        }
    }

    List<String> all() {
        return lines.stream().map(Line::token).toList();
    }

    Map<String, Long> quotasByPrefix() {
        Map<String, Long> quotas = new HashMap<>();
        for (Line line : lines) {
            if (line.quotaBytes != Long.MAX_VALUE) {
                quotas.put(line.role.prefix(), line.quotaBytes);
            }
        }
        return quotas;
    }
}
