/**
 * Carries messages in encrypted packets. An {@link muster.transport.circuit.Endpoint} owns a node's
 * uplink: it schedules and paces every packet of every {@link muster.transport.circuit.Circuit}. A
 * circuit cuts messages into pieces, mends or resends what is lost, and finds its path's packet
 * size. Nothing here has a socket, a thread or a clock; times are monotonic microseconds.
 */
@NullMarked
package muster.transport.circuit;

import org.jspecify.annotations.NullMarked;
