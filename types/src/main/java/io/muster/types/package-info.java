/** Screens, loads and runs deployed jars. */
package io.muster.types;
