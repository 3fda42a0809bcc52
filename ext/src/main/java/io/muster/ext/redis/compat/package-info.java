/** What Redis's pipelines need only to replay the logs of release 0.3.0. */
package io.muster.ext.redis.compat;
