package muster.hub.index;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.merge.Report.Status;

/** The standing adds of a sum that are versions of one delivery, under any name. */
final class DeliveryVersions {
  private record FirstOf(RecordAddress add) {}

  private final Verdicts verdicts;
  private final Map<RecordAddress, Posting> adds = new HashMap<>();
  private final Deque<Posting> unvisited = new ArrayDeque<>();

  /** The standing adds of each name that has come up, less the amounts that have. */
  private final Map<String, Map<BigInteger, List<Posting>>> namesakes = new HashMap<>();

  /** The adds of 0 whose unit has given the amount another name in this sum. */
  private final Set<RecordAddress> forwarding = new HashSet<>();

  DeliveryVersions(Posting add, Verdicts verdicts) {
    this.verdicts = verdicts;
    take(add);
    while (!unvisited.isEmpty()) {
      visit(unvisited.pop());
    }
  }

  /** The first add of its delivery. One search in a read serves all the others. */
  static RecordAddress firstOf(Posting add, Verdicts verdicts) {
    List<RecordAddress> all = new ArrayList<>();
    FirstOf asked = new FirstOf(add.address());
    Optional<RecordAddress> first =
        verdicts
            .tracer()
            .remembering(
                asked,
                own -> {
                  all.addAll(new DeliveryVersions(add, own).adds.keySet());
                  return Optional.of(Collections.min(all, own.source().idOrder()));
                });
    verdicts.tracer().rememberAlike(asked, all.stream().map(FirstOf::new).toList());
    return first.orElseThrow();
  }

  /** The named adds of its sum that supersede it, if it is void. */
  static List<Posting> successorsOf(Posting add, Verdicts verdicts) {
    if (verdicts.statusByItself(add) != Status.VOID) {
      return List.of();
    }
    return verdicts.superseding(add).stream()
        .map(by -> verdicts.source().postingAt(by.address()))
        .filter(by -> by.isAdd() && by.has(Trait.NAMED) && Arrays.equals(by.series(), add.series()))
        .toList();
  }

  /** The added records whose name is not that by which some unit still tells of the delivery. */
  List<RecordAddress> disputed(AddsAfterCount onTop) {
    Map<Long, Long> lastAmounts =
        adds.values().stream()
            .filter(one -> one.has(Trait.NAMED) && !one.has(Trait.ZERO))
            .collect(toMap(this::unitOf, this::positionOf, Math::max));
    List<Posting> live =
        adds.values().stream()
            .filter(one -> !forwarding.contains(one.address()))
            .filter(one ->
                !one.has(Trait.ZERO)
                    || positionOf(one) >= lastAmounts.getOrDefault(unitOf(one), 0L))
            .filter(one -> verdicts.statusByItself(one) == Status.COUNTED)
            .toList();
    Map<String, Set<Long>> tellers =
        live.stream().collect(groupingBy(verdicts::nameOf, mapping(this::unitOf, toSet())));
    long units = live.stream().map(this::unitOf).distinct().count();
    return live.stream()
        .filter(one -> tellers.getOrDefault(verdicts.nameOf(one), Set.of()).size() < units)
        .filter(one -> !one.has(Trait.ZERO) && onTop.includes(one, verdicts))
        .map(Posting::address)
        .toList();
  }

  private void visit(Posting add) {
    String name = verdicts.nameOf(add);
    List<Posting> successors = successorsOf(add, verdicts);
    successors.forEach(this::take);
    Set<Long> renamers =
        successors.stream()
            .filter(by -> !by.has(Trait.ZERO) && !verdicts.nameOf(by).equals(name))
            .map(this::unitOf)
            .collect(toSet());
    successors.stream()
        .filter(by -> by.has(Trait.ZERO) && renamers.contains(unitOf(by)))
        .forEach(by -> forwarding.add(by.address()));
    if (name.isEmpty()) {
      return;
    }
    List<Posting> earlier = new ArrayList<>();
    var _ = FactsAtCount.supersedesAny(add, verdicts, visitingAll(earlier::add));
    earlier.stream().filter(one -> verdicts.statusByItself(one) == Status.VOID).forEach(this::take);
    if (!add.has(Trait.ZERO)) {
      List<Posting> twins =
          namesakes.computeIfAbsent(name, _ -> byAmount(add.series(), name)).remove(add.amount());
      Objects.requireNonNullElse(twins, List.<Posting>of()).forEach(this::take);
    }
  }

  private Map<BigInteger, List<Posting>> byAmount(byte[] series, String name) {
    List<Posting> all = new ArrayList<>();
    var _ =
        verdicts
            .tracer()
            .anyWith(series, FactLabel.ofName(series, name), false, visitingAll(all::add));
    return all.stream()
        .filter(verdicts::stands)
        .collect(groupingBy(Posting::amount, HashMap::new, toList()));
  }

  private void take(Posting add) {
    if (adds.putIfAbsent(add.address(), add) == null) {
      unvisited.push(add);
    }
  }

  private long unitOf(Posting add) {
    return verdicts.identityOf(add).unit();
  }

  private long positionOf(Posting add) {
    return verdicts.identityOf(add).position();
  }

  /** A test that nothing passes, so a search shows it every record. */
  private static Predicate<Posting> visitingAll(Consumer<Posting> visitor) {
    return one -> {
      visitor.accept(one);
      return false;
    };
  }
}
