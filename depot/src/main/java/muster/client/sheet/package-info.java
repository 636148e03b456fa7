/**
 * Imports a table as a sheet, of which one version counts. Start at {@link
 * muster.client.sheet.Importer}. It checks every row, finds what the file is to the imports that
 * the unit knows, and appends the rows that the log lacks and then one {@code sheet} record.
 */
@NullMarked
package muster.client.sheet;

import org.jspecify.annotations.NullMarked;
