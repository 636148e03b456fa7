package muster.lab.scenario;

import java.util.ArrayList;
import java.util.List;

/** The state of every node between two steps of a timeline. */
public record World(List<NodeState> hubs, List<NodeState> units, boolean oneWay) {
  public NodeState hub(int index) {
    return hubs.get(index);
  }

  public NodeState unit(int index) {
    return units.get(index);
  }

  public NodeState of(NodeId node) {
    return node.isHub() ? hub(node.index()) : unit(node.index());
  }

  /** Whether the partition lets through what {@code from} sends to {@code to}. */
  public boolean partitionAllows(NodeId from, NodeId to) {
    int fromSide = of(from).side();
    int toSide = of(to).side();
    return fromSide < 0 || toSide < 0 || fromSide == toSide || (oneWay && fromSide > toSide);
  }

  /** Whether the network carries what {@code from} sends to {@code to}, if both are running. */
  public boolean carries(NodeId from, NodeId to) {
    return partitionAllows(from, to)
        && !of(from).silent()
        && !of(to).silent()
        && of(from).link().lossPercent() < 100;
  }

  /** Whether both nodes are running and each hears the other. A unit's homes are not considered. */
  public boolean inContact(NodeId one, NodeId other) {
    return of(one).running() && of(other).running() && carries(one, other) && carries(other, one);
  }

  /** Splits these hubs into groups that are joined by two-way links. */
  public List<List<Integer>> groups(List<Integer> members) {
    List<Integer> left = new ArrayList<>(members);
    List<List<Integer>> groups = new ArrayList<>();
    while (!left.isEmpty()) {
      List<Integer> group = new ArrayList<>(List.of(left.removeLast()));
      for (int i = 0; i < group.size(); i++) {
        NodeId one = NodeId.hub(group.get(i));
        List<Integer> linked =
            left.stream()
                .filter(hub -> carries(one, NodeId.hub(hub)) && carries(NodeId.hub(hub), one))
                .toList();
        group.addAll(linked);
        left.removeAll(linked);
      }
      groups.add(group);
    }
    return groups;
  }
}
