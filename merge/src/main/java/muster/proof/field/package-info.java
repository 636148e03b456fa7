/** What lies inside a record's value: its fields, their numbers, and its place on the Earth. */
@NullMarked
package muster.proof.field;

import org.jspecify.annotations.NullMarked;
