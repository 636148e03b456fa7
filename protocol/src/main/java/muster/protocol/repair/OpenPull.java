package muster.protocol.repair;

import muster.protocol.wire.PeerMessage.Pull;

/**
 * A pull whose answer has not come.
 *
 * @param bytes a guess at the answer's size
 */
record OpenPull(PullSource source, Pull pull, int bytes, long atMillis) {}
