/** Rescues what stopped nodes' folders hold. */
package io.muster.node.salvage;
