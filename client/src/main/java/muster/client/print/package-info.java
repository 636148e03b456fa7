/**
 * Reads all pages of an answer, and prints them as CSV or GeoJSON, for the command and for a hub's
 * API alike. Start at {@link muster.client.print.WholeAnswer}.
 */
@NullMarked
package muster.client.print;

import org.jspecify.annotations.NullMarked;
