/**
 * What a unit's mirror and a hub must agree on: the questions of a scope, the request for them, and
 * the patch that answers it.
 */
@NullMarked
package muster.api.mirror;

import org.jspecify.annotations.NullMarked;
