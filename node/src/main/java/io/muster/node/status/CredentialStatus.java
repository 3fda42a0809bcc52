package io.muster.node.status;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The state of a node's certificate and tokens.
 *
 * @param expiresAtSeconds when the certificate stops being valid, in Unix time, or 0 if the node has none
 */
public record CredentialStatus(long expiresAtSeconds, boolean expired, boolean reloadFailing, List<String> warnings) {
    public static final CredentialStatus NONE = new CredentialStatus(0, false, false, List.of());

    public boolean hasCertificate() {
        return expiresAtSeconds != 0;
    }

    void write(ByteWriter out) {
        out.varint(expiresAtSeconds).bool(expired).bool(reloadFailing).varint(warnings.size());
        warnings.forEach(out::text);
    }

    static CredentialStatus read(ByteReader in) {
        long expiresAtSeconds = in.varint();
        boolean expired = in.bool();
        boolean reloadFailing = in.bool();
        List<String> warnings = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            warnings.add(in.text());
        }
        return new CredentialStatus(expiresAtSeconds, expired, reloadFailing, warnings);
    }
}
