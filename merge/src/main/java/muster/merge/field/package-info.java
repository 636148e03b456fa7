/** What lies inside a record's value: its fields, their numbers, and its place on the Earth. */
@NullMarked
package muster.merge.field;

import org.jspecify.annotations.NullMarked;
