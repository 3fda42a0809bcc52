/** Keeps the cluster in shape, away from the paths of calls and failovers. Housekeeper is the way in. */
package io.muster.placement;
