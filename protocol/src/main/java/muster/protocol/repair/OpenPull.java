package muster.protocol.repair;

import muster.protocol.wire.PeerMessage.Pull;

/**
 * A pull whose answer has not come.
 *
 * @param bytes a guess at the answer's size
 * @param heardMillis the {@linkplain PullPatience#heardMillis clock} at that time
 */
record OpenPull(PullSource source, Pull pull, int bytes, long atMillis, long heardMillis) {}
