/** TLS, certificates and tokens. */
package io.muster.server.security;
