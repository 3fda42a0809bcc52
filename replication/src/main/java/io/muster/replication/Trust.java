package io.muster.replication;

/** What a replica's word is worth, from least to most. The order is part of the protocol between nodes. */
public enum Trust {
    /** It is known to have lost data, so it may have forgotten any promise. */
    LOST,
    /** Its files are a copy, which may be old, and whose original may still be started. */
    COPIED,
    /** Nothing shows that its disk is old, and nothing that it is current. */
    SUSPECT,
    /** Its disk holds all that it promised on this machine. The folder may have been left behind in a move. */
    MARKED,
    /** Its disk is known to hold all that it has promised. */
    TRUSTED;

    /** Whether it has forgotten nothing, provided that no other voter knows of a later folder. */
    boolean isIntact() {
        return this == MARKED || this == TRUSTED;
    }
}
