/**
 * A frontier in the index's own terms: which records it includes, and which of them grants allow.
 */
@NullMarked
package muster.hub.index.scope;

import org.jspecify.annotations.NullMarked;
