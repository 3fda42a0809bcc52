package io.muster.node.identity;

/**
 * What speaks against this node's folder at the moment.
 *
 * @param isRefused whether some peer knows of writes that the folder lacks
 * @param isRefusedByPartner whether such a peer is trusted and shares a group with this node, or has seen a folder that
 *     was let into one take this one's place
 * @param isListening whether the node has only just started, so that such a peer may not have found it yet
 * @param isCopy whether the files are not those that the folder last ran on
 * @param isRestart false at the folder's first start, and at its first after an upgrade from 0.2.0 or earlier
 */
public record FolderEvidence(
        boolean isRefused, boolean isRefusedByPartner, boolean isListening, boolean isCopy, boolean isRestart) {
    public static final FolderEvidence NONE = new FolderEvidence(false, false, false, false, false);
}
