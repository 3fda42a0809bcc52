package io.muster.node.relay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.Secrets;
import io.muster.protocol.Values;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps secrets out of the reports that drivers make on their runs, which are JSON as {@code docs/watching.md} describes. */
final class RunReports {
    private static final Pattern KIND_OF_ERROR = Pattern.compile("[\\w.<>]+(?=:|$)");
    private static final String WITHHELD = "(its words are not shown to monitors)";

    private RunReports() {}

    /** Loaded only once a monitor asks. */
    private static final class Json {
        static final ObjectMapper MAPPER = new ObjectMapper();
    }

    /** A driver knows only its own token, and this node all. It changes the call in place, since stars take as many bytes. */
    static void hideTokensIn(CallView call) {
        if (!call.method().toString().equals(SystemTypes.NOTE_RUN)) {
            return;
        }
        ByteReader arguments = call.arguments();
        Object last = null;
        while (arguments.hasMore()) {
            last = Values.readFlat(arguments);
        }
        if (last instanceof byte[] report) {
            byte[] hidden = Secrets.hiddenIn(new String(report, StandardCharsets.ISO_8859_1))
                    .getBytes(StandardCharsets.ISO_8859_1);
            System.arraycopy(hidden, 0, call.bytes(), call.end() - hidden.length, hidden.length);
        }
    }

    /** No mask knows every secret that a call may raise or print. A report that cannot be read is withheld whole. */
    static byte @Nullable [] withoutWordsOfErrors(byte[] report) {
        try {
            JsonNode all = Json.MAPPER.readTree(report);
            for (JsonNode each : all.path("errors")) {
                if (each instanceof ObjectNode error) {
                    Matcher kind = KIND_OF_ERROR.matcher(error.path("error").asText());
                    String line = kind.lookingAt() ? kind.group() + ": " + WITHHELD : WITHHELD;
                    error.retain("function", "worker", "at");
                    error.put("error", line).put("traceback", line).put("printed", "");
                }
            }
            return all.isObject() ? Json.MAPPER.writeValueAsBytes(all) : null;
        } catch (IOException _) {
            return null;
        }
    }
}
