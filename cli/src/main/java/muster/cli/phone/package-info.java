/**
 * A unit's gateway for phones, which speak OpenRosa. {@code OpenRosaRoutes} reads a request into a
 * {@code PostedForm}, {@code FormRules} makes its records, and {@code Submissions} writes them
 * once.
 */
@NullMarked
package muster.cli.phone;

import org.jspecify.annotations.NullMarked;
