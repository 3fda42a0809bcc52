/** Values as text and JSON. */
package io.muster.server.text;
