/** Decides where groups should live, and which moves to make. */
package io.muster.placement.plan;
