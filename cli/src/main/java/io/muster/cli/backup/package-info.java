/** Backup, restore and salvage. */
package io.muster.cli.backup;
