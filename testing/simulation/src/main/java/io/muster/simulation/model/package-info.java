/** What each type should do, written apart from the real ones. */
package io.muster.simulation.model;
