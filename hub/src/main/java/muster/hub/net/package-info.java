/**
 * A hub's connections: mutual TLS on roster keys, dialling and dead-link detection. Each connection
 * keys a circuit of the transport, which carries the messages. This package turns what arrives into
 * protocol events.
 *
 * <p>Everything here runs on one event loop, the node's, unless it says otherwise. {@code Threads}
 * lists the pools.
 */
@NullMarked
package muster.hub.net;

import org.jspecify.annotations.NullMarked;
