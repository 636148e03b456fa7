/**
 * The way from a unit's append to "saved": take it in, push it to every hub, sign for what others
 * push, and bring enough receipts back. Start at {@code UnitService}. {@code LogSender} says which
 * records go to the other hubs next, and {@code LogRecovery} what follows when they do not arrive.
 */
@NullMarked
package muster.protocol.save;

import org.jspecify.annotations.NullMarked;
