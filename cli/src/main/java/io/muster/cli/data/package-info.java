/** The commands that call objects, and manage namespaces and types. */
package io.muster.cli.data;
