/** The map: its tree of keys, its merges and its snapshots. */
package io.muster.objects.map;
