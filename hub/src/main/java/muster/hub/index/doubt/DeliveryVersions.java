package muster.hub.index.doubt;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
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
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.FactsAtCount;
import muster.hub.index.judge.FormReader;
import muster.hub.index.judge.LinkResolver;
import muster.hub.index.judge.Verdicts;
import muster.proof.merge.FormLine;
import muster.proof.merge.Report.Status;

/** The standing adds of a sum that are versions of one delivery, under any name. */
final class DeliveryVersions {
  private record FirstOf(RecordAddress add) {}

  private record Namesakes(FactLabel name) {}

  private record Dispute(AddsAfterCount onTop, RecordAddress first) {}

  private final Verdicts verdicts;
  private final Map<RecordAddress, Posting> adds = new HashMap<>();
  private final Deque<Posting> unvisited = new ArrayDeque<>();

  /** The lists of twins and of readings that have been taken whole. */
  private final Set<List<Posting>> taken = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The adds of 0 whose writer has given the amount another name in this sum. */
  private final Set<RecordAddress> forwarding = new HashSet<>();

  private DeliveryVersions(Posting add, Verdicts verdicts) {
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
    RecordAddress first =
        verdicts
            .tracer()
            .keeping(
                asked,
                own -> {
                  all.addAll(new DeliveryVersions(add, own).adds.keySet());
                  return Collections.min(all, own.source().idOrder());
                });
    verdicts.tracer().keepAlike(asked, all.stream().map(FirstOf::new).toList());
    return first;
  }

  /** The added records of its delivery, of which some writer still tells but not by their names. */
  static List<RecordAddress> disputedWith(Posting add, AddsAfterCount onTop, Verdicts verdicts) {
    return verdicts
        .tracer()
        .keeping(
            new Dispute(onTop, firstOf(add, verdicts)),
            own -> new DeliveryVersions(add, own).disputed(onTop));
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

  private List<RecordAddress> disputed(AddsAfterCount onTop) {
    Map<String, Long> lastAmounts =
        adds.values().stream()
            .filter(one -> one.has(Trait.NAMED) && !one.has(Trait.ZERO))
            .collect(toMap(this::writerOf, this::positionOf, Math::max));
    List<Posting> live =
        adds.values().stream()
            .filter(one -> !forwarding.contains(one.address()))
            .filter(one ->
                !one.has(Trait.ZERO)
                    || positionOf(one) >= lastAmounts.getOrDefault(writerOf(one), 0L))
            .filter(one -> verdicts.statusByItself(one) == Status.COUNTED)
            .toList();
    List<Posting> amounts = live.stream().filter(one -> !one.has(Trait.ZERO)).toList();
    Set<String> entered =
        amounts.stream()
            .filter(one -> verdicts.source().read(one.address()).supersedes().isEmpty())
            .filter(one -> !FormLine.isReading(verdicts.source().read(one.address())))
            .map(this::loadOf)
            .collect(toSet());
    Predicate<Posting> byAmounts = disputedBy(amounts);
    Predicate<Posting> byAny = disputedBy(live);
    return amounts.stream()
        .filter(one -> (entered.contains(loadOf(one)) ? byAmounts : byAny).test(one))
        .filter(one -> onTop.includes(one, verdicts))
        .map(Posting::address)
        .toList();
  }

  private Predicate<Posting> disputedBy(List<Posting> telling) {
    Map<String, Set<String>> tellers =
        telling.stream().collect(groupingBy(verdicts::nameOf, mapping(this::writerOf, toSet())));
    long all = telling.stream().map(this::writerOf).distinct().count();
    return one -> tellers.getOrDefault(verdicts.nameOf(one), Set.of()).size() < all;
  }

  private void visit(Posting add) {
    String name = verdicts.nameOf(add);
    List<Posting> successors = successorsOf(add, verdicts);
    successors.forEach(this::take);
    Set<String> renamers =
        successors.stream()
            .filter(by -> !by.has(Trait.ZERO) && !verdicts.nameOf(by).equals(name))
            .map(this::writerOf)
            .collect(toSet());
    successors.stream()
        .filter(by -> by.has(Trait.ZERO) && renamers.contains(writerOf(by)))
        .forEach(by -> forwarding.add(by.address()));
    if (name.isEmpty()) {
      return;
    }
    List<Posting> earlier = new ArrayList<>();
    var _ = FactsAtCount.supersedesAny(add, verdicts, LinkResolver.visitingAll(earlier::add));
    earlier.stream().filter(one -> verdicts.statusByItself(one) == Status.VOID).forEach(this::take);
    takeAll(FormReader.readTwiceWith(add, verdicts));
    if (!add.has(Trait.ZERO)) {
      takeAll(byAmount(add.series(), name).getOrDefault(add.amount(), List.of()));
    }
  }

  private Map<BigInteger, List<Posting>> byAmount(byte[] series, String name) {
    FactLabel label = FactLabel.ofName(series, name);
    return verdicts
        .tracer()
        .keeping(
            new Namesakes(label),
            own -> own.standingWith(series, label).stream().collect(groupingBy(Posting::amount)));
  }

  private void takeAll(List<Posting> some) {
    if (taken.add(some)) {
      some.forEach(this::take);
    }
  }

  private void take(Posting add) {
    if (adds.putIfAbsent(add.address(), add) == null) {
      unvisited.push(add);
    }
  }

  private String writerOf(Posting add) {
    return FormLine.writerOf(verdicts.identityOf(add), verdicts.source().read(add.address()));
  }

  private String loadOf(Posting add) {
    return add.amount() + " " + verdicts.nameOf(add);
  }

  private long positionOf(Posting add) {
    return verdicts.identityOf(add).position();
  }
}
