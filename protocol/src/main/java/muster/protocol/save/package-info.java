/**
 * The way from a unit's append to "saved": take it in, push it to every hub, sign for what others
 * push, and bring enough receipts back. Start at {@code UnitService}. {@code Admission} says whose
 * records are taken when not all can be.
 */
@NullMarked
package muster.protocol.save;

import org.jspecify.annotations.NullMarked;
