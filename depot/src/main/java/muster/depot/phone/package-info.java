/**
 * A unit's gateway for phones, which speak OpenRosa. {@code Submissions} takes what {@code
 * OpenRosaRoutes} is posted, {@code FormRules} reads its facts, {@code Revision} finds which are
 * new, and {@code SubmissionWriter} appends those. {@code LogFollower} makes the gateway's notes
 * from the unit's log.
 */
@NullMarked
package muster.depot.phone;

import org.jspecify.annotations.NullMarked;
