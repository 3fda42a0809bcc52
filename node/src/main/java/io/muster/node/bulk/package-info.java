/** Lets what clients send in bulk into a node, in order and only when there is room for it. */
package io.muster.node.bulk;
