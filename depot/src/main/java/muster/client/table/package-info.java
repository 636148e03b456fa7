/**
 * Reads the rows of a CSV or GeoJSON file. Where a file could be read in two ways, it is refused
 * with its line and the option that settles it. Start at {@link muster.client.table.Table}.
 */
@NullMarked
package muster.client.table;

import org.jspecify.annotations.NullMarked;
