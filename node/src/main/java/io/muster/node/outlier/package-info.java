/** Finds out whether this node is much slower than its neighbours, or has many more clients, and hands work to them. */
package io.muster.node.outlier;
