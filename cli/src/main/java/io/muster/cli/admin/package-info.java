/** The commands that start, inspect and repair nodes. */
package io.muster.cli.admin;
