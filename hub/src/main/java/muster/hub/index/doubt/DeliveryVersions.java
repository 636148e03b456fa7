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
import java.util.function.Supplier;
import java.util.stream.Stream;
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
import org.jspecify.annotations.Nullable;

/** The standing adds of a sum that are versions of one delivery, under any name. */
final class DeliveryVersions {
  /** The adds of a name are kept by amount only if they are this few. */
  private static final int MAX_KEPT_NAMESAKES = 1 << 16;

  /** The standing adds with one name and amount, other than 0. A delivery has all or none. */
  private record Load(FactLabel name, BigInteger amount) {}

  /** Of a load, or of the address of an add that is in none. */
  private record FirstOf(Object part) {}

  private record Namesakes(FactLabel name) {}

  private record Dispute(AddsAfterCount onTop, RecordAddress first) {}

  private final Verdicts verdicts;
  private final byte[] series;
  private final Set<Load> loads = new HashSet<>();

  /** The adds that are in no load. */
  private final Map<RecordAddress, Posting> others = new HashMap<>();

  private final Deque<Supplier<Stream<Posting>>> unvisited = new ArrayDeque<>();

  /** The lists of readings that have been taken whole. */
  private final Set<List<Posting>> taken = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The adds of 0 whose writer has given the amount another name in this sum. */
  private final Set<RecordAddress> forwarding = new HashSet<>();

  private DeliveryVersions(Posting add, Verdicts verdicts) {
    this.verdicts = verdicts;
    this.series = add.series();
    take(add);
    while (!unvisited.isEmpty()) {
      unvisited.pop().get().forEach(this::visit);
    }
  }

  /** The first add of its delivery. One search in a read serves all the others. */
  static RecordAddress firstOf(Posting add, Verdicts verdicts) {
    List<FirstOf> parts = new ArrayList<>();
    Load load = loadOf(add, verdicts);
    FirstOf asked = new FirstOf(load != null && verdicts.stands(add) ? load : add.address());
    RecordAddress first =
        verdicts
            .tracer()
            .keeping(
                asked,
                own -> {
                  DeliveryVersions all = new DeliveryVersions(add, own);
                  Stream.concat(all.loads.stream(), all.others.keySet().stream())
                      .forEach(part -> parts.add(new FirstOf(part)));
                  return all.adds().map(Posting::address).min(own.source().idOrder()).orElseThrow();
                });
    verdicts.tracer().keepAlike(asked, parts);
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
        adds()
            .filter(one -> one.has(Trait.NAMED) && !one.has(Trait.ZERO))
            .collect(toMap(this::writerOf, this::positionOf, Math::max));
    Supplier<Stream<Posting>> live =
        () ->
            adds()
                .filter(one -> !forwarding.contains(one.address()))
                .filter(one ->
                    !one.has(Trait.ZERO)
                        || positionOf(one) >= lastAmounts.getOrDefault(writerOf(one), 0L))
                .filter(one -> verdicts.statusByItself(one) == Status.COUNTED);
    Supplier<Stream<Posting>> amounts = () -> live.get().filter(one -> !one.has(Trait.ZERO));
    Set<String> entered =
        amounts
            .get()
            .filter(one -> verdicts.source().read(one.address()).supersedes().isEmpty())
            .filter(one -> !FormLine.isReading(verdicts.source().read(one.address())))
            .map(this::textOf)
            .collect(toSet());
    Predicate<Posting> byAmounts = disputedBy(amounts.get());
    Predicate<Posting> byAny = disputedBy(live.get());
    return amounts
        .get()
        .filter(one -> (entered.contains(textOf(one)) ? byAmounts : byAny).test(one))
        .filter(one -> onTop.includes(one, verdicts))
        .map(Posting::address)
        .toList();
  }

  private Predicate<Posting> disputedBy(Stream<Posting> telling) {
    Map<String, Set<String>> tellers =
        telling.collect(groupingBy(verdicts::nameOf, mapping(this::writerOf, toSet())));
    long all = tellers.values().stream().flatMap(Set::stream).distinct().count();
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
    List<Posting> readings = FormReader.readTwiceWith(add, verdicts);
    if (taken.add(readings)) {
      readings.forEach(this::take);
    }
  }

  private Stream<Posting> adds() {
    return Stream.concat(others.values().stream(), loads.stream().flatMap(this::addsOf));
  }

  private Stream<Posting> addsOf(Load load) {
    Map<BigInteger, List<Posting>> byAmount =
        verdicts
            .tracer()
            .keeping(
                new Namesakes(load.name),
                own -> {
                  List<Posting> all =
                      own.tracer()
                          .standingWith(series, load.name)
                          .limit(MAX_KEPT_NAMESAKES)
                          .toList();
                  return all.size() < MAX_KEPT_NAMESAKES
                      ? all.stream().collect(groupingBy(Posting::amount))
                      : Map.of();
                },
                kept -> kept.values().stream().mapToInt(List::size).sum());
    return byAmount.isEmpty()
        ? verdicts
            .tracer()
            .standingWith(series, load.name)
            .filter(one -> one.amount().equals(load.amount))
        : byAmount.getOrDefault(load.amount, List.of()).stream();
  }

  private void take(Posting add) {
    Load load = loadOf(add, verdicts);
    if (load != null && loads.add(load)) {
      unvisited.push(() -> addsOf(load));
    }
    if ((load == null || !verdicts.stands(add)) && others.putIfAbsent(add.address(), add) == null) {
      unvisited.push(() -> Stream.of(add));
    }
  }

  private static @Nullable Load loadOf(Posting add, Verdicts verdicts) {
    return add.has(Trait.NAMED) && !add.has(Trait.ZERO)
        ? new Load(FactLabel.ofName(add.series(), verdicts.nameOf(add)), add.amount())
        : null;
  }

  private String writerOf(Posting add) {
    return FormLine.writerOf(verdicts.identityOf(add), verdicts.source().read(add.address()));
  }

  private String textOf(Posting add) {
    return add.amount() + " " + verdicts.nameOf(add);
  }

  private long positionOf(Posting add) {
    return verdicts.identityOf(add).position();
  }
}
