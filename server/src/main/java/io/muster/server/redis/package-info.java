/** The Redis port. */
package io.muster.server.redis;
