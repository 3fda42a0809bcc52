package io.muster.storage.disk;

import java.io.IOException;

/** The folder is the wrong one for this node or this release, so trying again would not help. */
public final class UnusableFolderException extends IOException {
    private static final long serialVersionUID = 1L;

    public UnusableFolderException(String message) {
        super(message);
    }
}
