/** How the log entries of earlier releases differ. Nothing here applies to an entry that this release writes. */
package io.muster.objects.compat;
