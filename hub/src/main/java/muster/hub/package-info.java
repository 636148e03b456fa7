/**
 * A running hub: {@code Hub} joins the store, the index, the sockets and the HTTP API around the
 * protocol's node, and {@code NodeLoop} runs that node.
 */
@NullMarked
package muster.hub;

import org.jspecify.annotations.NullMarked;
