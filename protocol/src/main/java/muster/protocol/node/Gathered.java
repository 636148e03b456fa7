package muster.protocol.node;

import java.util.List;
import muster.proof.file.Confirmation;

/**
 * What came of asking for confirmations. All lists are in order of hub.
 *
 * @param confirmations as many as were needed, or none
 * @param differing hubs that signed other answers at that frontier
 * @param silent hubs that were asked, and signed nothing
 */
public record Gathered(
    List<Confirmation> confirmations, List<Integer> differing, List<Integer> silent) {}
