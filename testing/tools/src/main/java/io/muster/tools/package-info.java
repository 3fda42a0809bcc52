/** The commands that test and measure Muster. */
package io.muster.tools;
