/**
 * Brings the index up to a hub's holdings. Records pass {@code Follower}, {@code ReadRun} and
 * {@code RunIndexer}.
 */
@NullMarked
package muster.hub.index.write;

import org.jspecify.annotations.NullMarked;
