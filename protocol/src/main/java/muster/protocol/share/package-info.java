/** How an attachment is cut into shares, who keeps each, and what hubs sign about them. */
@NullMarked
package muster.protocol.share;

import org.jspecify.annotations.NullMarked;
