/**
 * Answers reads from the hub's own state. A plain read sends nothing to other hubs. {@link
 * muster.hub.read.ReadService} takes a proof from {@link muster.hub.read.ProofService}, which
 * decides when one is shared and when one is built, asks the index at that proof's frontier, and
 * labels and signs the answer at the last moment.
 */
@NullMarked
package muster.hub.read;

import org.jspecify.annotations.NullMarked;
