/** Spreads the map among nodes, and notices those that go silent. */
package io.muster.placement.gossip;
