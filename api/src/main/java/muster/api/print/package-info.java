/**
 * Reads all pages of an answer, and prints them as CSV or GeoJSON, for the command and for a hub's
 * API alike. Start at {@link muster.api.print.WholeAnswer}.
 */
@NullMarked
package muster.api.print;

import org.jspecify.annotations.NullMarked;
