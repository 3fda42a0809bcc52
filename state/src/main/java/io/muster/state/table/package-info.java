/** The hash tables that hold objects and clients, and copy them before they change under a snapshot. */
package io.muster.state.table;
