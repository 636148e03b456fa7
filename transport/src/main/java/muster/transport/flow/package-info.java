/**
 * What a hub's transport has measured, as a {@link muster.transport.flow.LinkState}, and the pace
 * of batches and pulls that follows from it.
 */
@NullMarked
package muster.transport.flow;

import org.jspecify.annotations.NullMarked;
