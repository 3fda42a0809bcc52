/** Commits or refuses the upgrade of a cluster whose folders are on {@link io.muster.storage.FolderTrial}. */
package io.muster.node.upgrade;
