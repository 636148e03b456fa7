/** A unit's HTTP server, for local apps and for phones. */
@NullMarked
package muster.depot.http;

import org.jspecify.annotations.NullMarked;
