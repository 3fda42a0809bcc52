/** Commits or refuses the upgrade of a cluster whose folders are on {@link io.muster.storage.compat.FolderTrial}. */
package io.muster.node.compat.upgrade;
