/** A node's durable data, as the node sees it. */
package io.muster.storage;
