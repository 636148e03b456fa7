/**
 * Counts the records that limited units' grants deny, so that operators and those units can be
 * told. No answer depends on it: the merge judges each record for itself.
 */
@NullMarked
package muster.protocol.grant;

import org.jspecify.annotations.NullMarked;
