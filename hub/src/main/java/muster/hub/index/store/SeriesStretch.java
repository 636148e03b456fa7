package muster.hub.index.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.hub.index.format.Group;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Postings;
import muster.hub.index.format.Subtotal;

/** Some of a series' postings, as subtotals that a reader can take whole or look into. */
public sealed interface SeriesStretch
    permits SeriesStretch.Block, SeriesStretch.Single, SubtotalTree.Node {
  /** One for each {@link Group}, of all its postings between two positions. */
  List<Subtotal> subtotals();

  /** Smaller stretches, oldest first, that have at least the postings of these groups. */
  List<? extends SeriesStretch> parts(Set<Group> groups);

  /** Postings of one group, in order. */
  record Block(List<Posting> postings, List<Subtotal> subtotals) implements SeriesStretch {
    /**
     * Cuts each group's postings from the oldest on, so later ones leave the full blocks alone.
     *
     * @param newestFirst visits the postings in that order
     */
    static List<Block> of(
        Consumer<Consumer<Postings>> newestFirst,
        byte[] series,
        Predicate<Group> wantedGroup,
        int size) {
      Map<Group, List<Posting>> byGroup = new LinkedHashMap<>();
      newestFirst.accept(walk -> {
        Group group = walk.group();
        if (wantedGroup.test(group)) {
          byGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(Posting.at(series, walk));
        }
      });
      List<Block> blocks = new ArrayList<>();
      for (List<Posting> group : byGroup.values()) {
        Collections.reverse(group);
        for (int from = 0; from < group.size(); from += size) {
          blocks.add(of(group.subList(from, Math.min(from + size, group.size()))));
        }
      }
      return blocks;
    }

    private static Block of(List<Posting> postings) {
      Subtotal all = postings.getFirst().subtotal();
      for (Posting next : postings.subList(1, postings.size())) {
        all = all.plus(next.subtotal());
      }
      return new Block(postings, List.of(all));
    }

    @Override
    public List<Single> parts(Set<Group> groups) {
      return postings.stream().map(Single::new).toList();
    }
  }

  /** One posting. */
  record Single(Posting posting) implements SeriesStretch {
    @Override
    public List<Subtotal> subtotals() {
      return List.of(posting.subtotal());
    }

    @Override
    public List<Single> parts(Set<Group> groups) {
      return List.of();
    }
  }
}
