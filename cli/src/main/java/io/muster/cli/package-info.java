/** The muster command. */
package io.muster.cli;
