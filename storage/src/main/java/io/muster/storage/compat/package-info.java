/** Keeps an earlier release's folder as it was, until the cluster has committed its upgrade. */
package io.muster.storage.compat;
