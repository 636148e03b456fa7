/**
 * {@code muster import}. A {@link muster.cli.table.Table} gives rows of CSV or GeoJSON, a {@link
 * muster.cli.table.RowMapping} makes a record of each, and the unit's {@link
 * muster.cli.table.Imports} make a repeat change nothing and let a later file correct it.
 */
@NullMarked
package muster.cli.table;

import org.jspecify.annotations.NullMarked;
