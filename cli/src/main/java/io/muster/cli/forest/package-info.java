/** The commands that train the example forest. */
package io.muster.cli.forest;
