/**
 * Feeds a hub's or a unit's node its events, and interprets its effects. Real programs and the
 * simulators run the same code here, and differ only in their clocks, timers and connections.
 */
@NullMarked
package muster.protocol.runner;

import org.jspecify.annotations.NullMarked;
