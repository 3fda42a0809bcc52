/** The cluster map: which nodes exist, and where each group lives. */
package io.muster.placement.map;
