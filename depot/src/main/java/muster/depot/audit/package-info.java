/**
 * The audit of a period's decisions. {@link muster.depot.audit.DecisionAudit} lists and checks
 * them, and {@link muster.depot.audit.OverrideReview} judges each override again from the records
 * that are dated before it.
 */
@NullMarked
package muster.depot.audit;

import org.jspecify.annotations.NullMarked;
