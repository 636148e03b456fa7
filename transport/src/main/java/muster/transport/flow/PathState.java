package muster.transport.flow;

import muster.transport.circuit.CircuitClock;

/**
 * What a hub's transport has measured of its circuit to one other hub, answering or not.
 *
 * @param clock goes on changing
 * @param feeding what that hub last said of it
 * @param waitMillis how much longer than distance explains a control message has lately taken
 * @param liveWaitMillis the age of the oldest live message that has yet to leave
 * @param answerBytes all that has come in the classes that answer pulls, in whole messages or not
 * @param unfinishedBytes what has come of the answers in bulk that are not yet whole
 */
public record PathState(
    CircuitClock clock,
    Feeding feeding,
    long roundTripMillis,
    int waitMillis,
    int liveWaitMillis,
    long answerBytes,
    int unfinishedBytes) {}
