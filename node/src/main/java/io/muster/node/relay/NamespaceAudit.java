package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.SystemCall;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Secrets;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who drops a namespace or changes its quota. It does so before the call goes on, since the node may not see its end,
 * and has the directory's replicas log it too, since the node may be lost. */
final class NamespaceAudit {
    private static final Logger LOG = LoggerFactory.getLogger(NamespaceAudit.class);
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}\"]");
    private static final int LONGEST_NAME = 200;

    private final BatcherPort port;
    private final RelayNode home;

    NamespaceAudit(BatcherPort port, RelayNode home) {
        this.port = port;
        this.home = home;
    }

    /** The line for a call on the directory, or null if it needs none. */
    static @Nullable String lineFor(CallView call, Session session) {
        return switch (call.method().toString()) {
            case "drop" -> "Namespace \"%s\" is to be dropped, %s".formatted(nameIn(call), askerOf(session));
            case "set-quota" ->
                "Namespace \"%s\" is to have %s, %s".formatted(nameIn(call), quotaIn(call), askerOf(session));
            default -> null;
        };
    }

    /** Returns whether the directory's replicas can write it too, so that the call must wait for {@link #share}. */
    boolean note(String line) {
        LOG.info("{}", line);
        return home.clusterVersion() >= Versions.VERSION_8;
    }

    /** A replica writes the line again if it replays its log, so that has the time of the request. */
    void share(String line, Runnable stuck, Runnable then) {
        String dated = line + ", through " + home.address() + " at " + Instant.ofEpochMilli(home.wallClockMillis());
        SystemCall call = new SystemCall(
                SystemTypes.NAMESPACES,
                SystemTypes.NAMESPACES_OBJECT,
                SystemTypes.AUDIT,
                List.of(dated.getBytes(StandardCharsets.UTF_8)),
                true);
        port.call(call.write(new ByteWriter()), stuck, _ -> then.run());
    }

    private static String askerOf(Session session) {
        return "asked by " + session.role().holder() + " from " + session.source();
    }

    private static String nameIn(CallView call) {
        String name = Secrets.hiddenIn(Reach.nameIn(call)); // Before the cut, which could leave a part of one.
        return UNPRINTABLE
                .matcher(name.substring(0, Math.min(name.length(), LONGEST_NAME)))
                .replaceAll("?");
    }

    /** It follows the name and the generation. */
    private static String quotaIn(CallView call) {
        ByteReader arguments = call.arguments();
        Object quota = null;
        for (int i = 0; i < 3; i++) {
            quota = arguments.hasMore() ? Values.readFlat(arguments) : null;
        }
        if (quota instanceof Long bytes) {
            return bytes == Long.MAX_VALUE ? "no quota" : "a quota of " + bytes + " bytes";
        }
        return "a quota that is no number";
    }
}
