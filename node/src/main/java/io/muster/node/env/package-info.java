/** What a node is given: settings, clocks and a network. The simulator hands in its own. */
package io.muster.node.env;
