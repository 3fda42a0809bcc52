/** The types that a group knows. */
package io.muster.state.types;
