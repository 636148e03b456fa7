/**
 * A dispatcher's go or no-go. {@link muster.client.decision.Dispatcher} reads at one frontier,
 * checks the proof and judges the requirements; {@link muster.client.decision.DecisionRecord} packs
 * the outcome and its proof into a record, which an auditor can check again with no hub.
 */
@NullMarked
package muster.client.decision;

import org.jspecify.annotations.NullMarked;
