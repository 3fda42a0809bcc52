/** The HTTP port: metrics, health checks and the status page. */
package io.muster.server.monitor;
