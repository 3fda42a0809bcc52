package io.muster.node.status;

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
}
