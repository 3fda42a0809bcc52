package io.muster.node.relay;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Values;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who drops a namespace or changes its quota. It does so before the call goes on, since the node may not see its end. */
final class NamespaceAudit {
    private static final Logger LOG = LoggerFactory.getLogger(NamespaceAudit.class);
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}\"]");
    private static final int LONGEST_NAME = 200;

    private NamespaceAudit() {}

    static void note(CallView call, Session session) {
        String method = call.method().toString();
        if (method.equals("drop")) {
            LOG.info("Namespace \"{}\" is to be dropped, {}", nameIn(call), askerOf(session));
        } else if (method.equals("set-quota")) {
            LOG.info("Namespace \"{}\" is to have {}, {}", nameIn(call), quotaIn(call), askerOf(session));
        }
    }

    private static String askerOf(Session session) {
        return "asked by " + session.role().holder() + " from " + session.source();
    }

    private static String nameIn(CallView call) {
        String name = Reach.nameIn(call);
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
