/** Internal: the sockets and threads under the client's engine. It may change in any release. */
package io.muster.client.net;
