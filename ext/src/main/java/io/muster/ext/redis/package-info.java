/** Redis's commands, run on the built-in types. */
package io.muster.ext.redis;
