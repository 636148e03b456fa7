/** Finds the records that a follower has yet to see, and what they change. */
@NullMarked
package muster.hub.index.feed;

import org.jspecify.annotations.NullMarked;
