/**
 * A hub's side of the transport. {@link muster.transport.mesh.Mesh} keeps a circuit to each hub,
 * tells them this hub's load, and gets live records to all of them: directly as far as the uplink
 * allows, and otherwise through one hop of relays that have room (Mutualcast; Li, Chou and Zhang,
 * 2005).
 */
@NullMarked
package muster.transport.mesh;

import org.jspecify.annotations.NullMarked;
