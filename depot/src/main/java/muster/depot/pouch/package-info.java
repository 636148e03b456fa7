/**
 * Records that go by hand. {@link muster.depot.pouch.Packer} puts a unit's into a {@link
 * muster.depot.pouch.Pouch}, {@link muster.depot.pouch.Courier} delivers them, and {@link
 * muster.depot.pouch.Unpacker} takes out what came back.
 */
@NullMarked
package muster.depot.pouch;

import org.jspecify.annotations.NullMarked;
