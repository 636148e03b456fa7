/**
 * The rates at which a hub takes records in: from its units, and by pulling. The protocol drives
 * these with the {@link muster.transport.flow.LinkState} that the transport measures, and decides
 * no rate of its own.
 */
@NullMarked
package muster.transport.flow;

import org.jspecify.annotations.NullMarked;
