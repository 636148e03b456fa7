package muster.proof.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks the rule of spec/authority.md on a model with no cryptography. It tries every tree of a
 * few signed records, and every order in which their prefixes can reach a hub. Any key of the
 * authority may be in a thief's hands. The recovery key is not, and the hub knows it.
 */
class RotationModelTest {
  private static final int RECORDS = Integer.getInteger("rotation.records", 4);
  private static final int RECOVERY = 99;

  /** The rule, and those that were weighed against it. */
  enum Rule {
    BUILT,
    LONGEST_CHAIN_WINS,
    HEAD_NEED_NOT_COVER_RECORDS,
    CHOICE_BEATS_RANK,
    AUTHORITY_MAY_NAME_AGAIN,
    ALL_BRANCHES_ARE_TAKEN,
    KEYS_COME_FROM_RECORDS,
    ANY_ABANDONED_BRANCH_IS_TAKEN
  }

  private record Link(int authority, int recovery, boolean byRecovery) {}

  /**
   * A record, and the branch that ends with it.
   *
   * @param keys the rotations among the branch's records
   * @param head the chain under which it was signed
   * @param chooses whether it abandons every branch that was signed before it
   */
  private record Node(int parent, List<Link> keys, List<Link> head, boolean chooses) {}

  /** The records that a hub holds, as bits, and the keys whose heads it takes. */
  private record Hub(int held, List<Link> keys) {}

  private final List<Node> tree = new ArrayList<>();
  private final Set<String> broken = new TreeSet<>();
  private Rule rule = Rule.BUILT;
  private String sought = "";
  private long trees;
  private long states;

  @Test
  void theRuleKeepsEveryPromise() {
    explore();
    System.out.printf("%,d trees, %,d states of a hub%n", trees, states);
    assertThat(broken).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "LONGEST_CHAIN_WINS, a recovery does not win",
    "HEAD_NEED_NOT_COVER_RECORDS, a replaced key wrote after its replacement",
    "CHOICE_BEATS_RANK, a recovery does not win",
    "AUTHORITY_MAY_NAME_AGAIN, a recovery does not win",
    "ALL_BRANCHES_ARE_TAKEN, a replaced key changed the roster",
    "KEYS_COME_FROM_RECORDS, a hub has two authorities",
    "ANY_ABANDONED_BRANCH_IS_TAKEN, a hub has two authorities"
  })
  void eachOtherRuleBreaksOne(Rule other, String promise) {
    rule = other;
    sought = promise;
    explore();
    assertThat(broken).contains(promise);
  }

  private void explore() {
    List<Link> named = List.of(new Link(0, RECOVERY, false));
    grow(new Node(-1, named, named, false));
  }

  private void grow(Node node) {
    tree.add(node);
    if (tree.size() > RECORDS) {
      trees++;
      deliverInEveryOrder();
    } else if (!broken.contains(sought)) {
      nextRecords().forEach(this::grow);
    }
    tree.removeLast();
  }

  /** Whoever has the last key of a chain may sign any records under it. */
  private List<Node> nextRecords() {
    List<Node> next = new ArrayList<>();
    int key = tree.size();
    for (int parent = 0; parent < tree.size(); parent++) {
      List<Link> keys = tree.get(parent).keys;
      // A rotation signs the one before it, so it cannot be moved to another chain.
      if (startsWith(tree.get(parent).head, keys)) {
        List<Link> recovered = with(keys, new Link(key, keys.getLast().recovery, true));
        next.add(new Node(parent, recovered, recovered, false));
      }
      for (List<Link> head : tree.stream().map(Node::head).distinct().toList()) {
        next.add(new Node(parent, keys, head, false));
        next.add(new Node(parent, keys, head, true));
        Link link = new Link(key, head.getLast().recovery, false);
        next.add(new Node(parent, with(keys, link), with(head, link), false));
        if (rule == Rule.AUTHORITY_MAY_NAME_AGAIN) {
          Link naming = new Link(key, key, false);
          next.add(new Node(parent, with(keys, naming), with(head, naming), false));
        }
      }
    }
    return next;
  }

  private void deliverInEveryOrder() {
    Set<Hub> seen = new HashSet<>();
    Deque<Hub> open = new ArrayDeque<>(List.of(new Hub(1, tree.getFirst().keys)));
    int recovery = lastRecovery();
    while (!open.isEmpty()) {
      Hub hub = open.remove();
      states++;
      if (recovery > 0 && chosen(taking(hub, recovery, recovery).held) != recovery) {
        broken.add("a recovery does not win");
      }
      for (int signed = 1; signed < tree.size(); signed++) {
        for (int end = signed; end > 0; end = tree.get(end).parent) {
          Hub after = taking(hub, signed, end);
          if (!after.equals(hub)) {
            judge(hub, signed, end, after);
            if (seen.add(after)) {
              open.add(after);
            }
          }
        }
      }
    }
  }

  private void judge(Hub before, int signed, int end, Hub after) {
    int signer = tree.get(signed).head.getLast().authority;
    int inForce = chosen(before.held);
    if (hasReplaced(before.keys, signer) && inForce >= 0 && chosen(after.held) != inForce) {
      broken.add("a replaced key changed the roster");
    }
    if (end == signed && hasReplaced(tree.get(end).keys, signer)) {
      broken.add("a replaced key wrote after its replacement");
    }
    if (tips(after.held).anyMatch(tip -> !admits(tree.get(tip).keys, after.keys))) {
      broken.add("a hub has two authorities");
    }
  }

  /** One that follows all others, and whose key has signed nothing more. Otherwise -1. */
  private int lastRecovery() {
    List<Integer> all =
        IntStream.range(1, tree.size())
            .filter(at -> tree.get(at).keys.getLast().equals(new Link(at, RECOVERY, true)))
            .boxed()
            .toList();
    if (all.isEmpty()) {
      return -1;
    }
    int last = all.getLast();
    boolean isUnused =
        tree.stream().filter(one -> startsWith(one.head, tree.get(last).head)).count() == 1;
    return isUnused && all.stream().allMatch(one -> (prefixes(last) >> one & 1) == 1) ? last : -1;
  }

  /** The hub's state once it has been offered the records up to an end, under a later head. */
  private Hub taking(Hub hub, int signed, int end) {
    List<Link> head = tree.get(signed).head;
    boolean covers =
        rule == Rule.HEAD_NEED_NOT_COVER_RECORDS || startsWith(head, tree.get(end).keys);
    int inForce = chosen(hub.held);
    boolean isNamed =
        inForce >= 0
            && tree.get(inForce).keys.equals(hub.keys)
            && abandons(inForce, end)
            && (rule == Rule.ANY_ABANDONED_BRANCH_IS_TAKEN || outranks(hub.keys, head));
    int held = hub.held | prefixes(end);
    if (held == hub.held
        || !covers
        || !(rule == Rule.ALL_BRANCHES_ARE_TAKEN || admits(hub.keys, head) || isNamed)) {
      return hub;
    }
    List<Link> shown = rule == Rule.KEYS_COME_FROM_RECORDS ? tree.get(end).keys : head;
    return new Hub(held, outranks(shown, hub.keys) ? shown : hub.keys);
  }

  /** The branch that sets all others aside, or -1. */
  private int chosen(int held) {
    int[] winners =
        tips(held)
            .filter(one -> tips(held).allMatch(other -> other == one || setsAside(one, other)))
            .toArray();
    return winners.length == 1 ? winners[0] : -1;
  }

  private boolean setsAside(int one, int other) {
    List<Link> ours = tree.get(one).keys;
    List<Link> theirs = tree.get(other).keys;
    return outranks(ours, theirs)
        || (abandons(one, other) && (ours.equals(theirs) || rule == Rule.CHOICE_BEATS_RANK));
  }

  private boolean abandons(int one, int other) {
    for (int at = one; at > other; at = tree.get(at).parent) {
      if (tree.get(at).chooses && (prefixes(at) >> other & 1) == 0) {
        return true;
      }
    }
    return false;
  }

  private boolean admits(List<Link> known, List<Link> head) {
    return head.equals(known) || outranks(head, known);
  }

  private boolean outranks(List<Link> one, List<Link> other) {
    if (rule == Rule.LONGEST_CHAIN_WINS || startsWith(one, other) || startsWith(other, one)) {
      return one.size() > other.size();
    }
    // The links that they share count on both sides.
    return one.stream().filter(Link::byRecovery).count()
        > other.stream().filter(Link::byRecovery).count();
  }

  private static boolean hasReplaced(List<Link> keys, int key) {
    return keys.getLast().authority != key && keys.stream().anyMatch(one -> one.authority == key);
  }

  private IntStream tips(int held) {
    int ends = held;
    for (int at = 1; at < tree.size(); at++) {
      ends &= (held >> at & 1) == 1 ? ~(1 << tree.get(at).parent) : ~0;
    }
    int found = ends;
    return IntStream.range(0, tree.size()).filter(at -> (found >> at & 1) == 1);
  }

  private int prefixes(int end) {
    return end < 0 ? 0 : (1 << end) | prefixes(tree.get(end).parent);
  }

  private static boolean startsWith(List<Link> all, List<Link> start) {
    return all.size() >= start.size() && all.subList(0, start.size()).equals(start);
  }

  private static List<Link> with(List<Link> keys, Link more) {
    return Stream.concat(keys.stream(), Stream.of(more)).toList();
  }
}
