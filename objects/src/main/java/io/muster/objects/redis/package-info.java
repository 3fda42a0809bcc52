/** Redis's commands, run on the built-in types. */
package io.muster.objects.redis;
