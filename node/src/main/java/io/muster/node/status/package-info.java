/** What a node reports about itself. */
package io.muster.node.status;
