/** How frames, calls and values are encoded. */
package io.muster.protocol;
