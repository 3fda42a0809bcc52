/** Makes sure that one process speaks for each node, and only from a folder that is current. */
package io.muster.node.identity;
