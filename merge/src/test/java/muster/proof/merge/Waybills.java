package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** The loose deliveries of a {@link ShelfStory}, and how clerks type them in and mend them. */
final class Waybills {
  /** Appends a record at one of the three units, and gives its label. */
  interface Desks {
    String write(int unit, String record);
  }

  /** {@code id} is the one that its unit's app gives it. It has no waybill if that is empty. */
  private record Load(String waybill, int unit, int id, int amount, long time) {}

  private final Random random;
  private final ShelfStory.Habit habit;
  private final boolean hostile;
  private final Desks desks;
  private final List<Load> all = new ArrayList<>();
  private final List<Load> untyped = new ArrayList<>();
  private final Set<Load> included = new HashSet<>();

  /** Numbers that were typed by mistake, and that a true delivery may yet have. */
  private final List<String> mistyped = new ArrayList<>();

  private final int[] lastIds = new int[3];
  private int numbers;

  Waybills(Random random, ShelfStory.Habit habit, Desks desks) {
    this.random = random;
    this.habit = habit;
    this.hostile = habit == ShelfStory.Habit.HOSTILE;
    this.desks = desks;
  }

  boolean areAllTyped() {
    return untyped.isEmpty();
  }

  /**
   * Returns the amount. Two loads under one waybill differ in theirs, or nothing could tell them
   * apart.
   */
  int deliver(long now) {
    String waybill = "WB-" + now;
    if (errs(5) && !all.isEmpty()) {
      waybill = all.get(random.nextInt(all.size())).waybill;
    } else if (errs(2) && !mistyped.isEmpty()) {
      waybill = mistyped.removeLast();
    } else if (errs(4)) {
      waybill = "";
    }
    int unit = random.nextInt(3);
    int amount = hostile ? 200 + all.size() : 50 + 50 * random.nextInt(2);
    all.add(new Load(waybill, unit, ++lastIds[unit], amount, now));
    untyped.add(all.getLast());
    return amount;
  }

  void typeIn(long now) {
    if (untyped.isEmpty()) {
      return;
    }
    Load load = untyped.removeFirst();
    boolean dated =
        switch (habit) {
          case TRUE_TIMES, BARE_LEDGER -> true;
          case HOSTILE -> !included.contains(load);
          default -> false;
        };
    long time = dated ? load.time : now;
    String first = load.waybill.isEmpty() || !errs(4) ? load.waybill : slip();
    String last = desks.write(load.unit, entry(load.amount, first, time) + " id=" + load.id);
    if (load.waybill.isEmpty()) {
      return;
    }
    int slips = hostile ? random.nextInt(3) : 0;
    for (int i = 0; i < slips; i++) {
      last = anywhere(entry(7, errs(3) ? slip() : first, now) + " supersedes=" + last);
    }
    if (slips > 0 || !first.equals(load.waybill)) {
      anywhere(entry(load.amount, load.waybill, now) + " supersedes=" + last);
    }
    if (random.nextBoolean()) {
      anywhere(entry(load.amount, load.waybill, hostile ? now : time));
    }
  }

  /**
   * What a counter includes, each time that the count is given. One of them names all that is
   * untyped.
   */
  List<List<String>> includes() {
    if (habit != ShelfStory.Habit.CLEAN && habit != ShelfStory.Habit.NAMED_IN_COUNTS && !errs(2)) {
      return List.of(List.of());
    }
    included.addAll(untyped);
    List<String> right =
        untyped.stream()
            .map(load -> load.waybill.isEmpty() || errs(3) ? "" + load.id : load.waybill)
            .toList();
    if (errs(4)) {
      return List.of(List.of(slip()), right);
    }
    return errs(4) ? List.of(right, List.of()) : List.of(right);
  }

  private String slip() {
    mistyped.add("XB-" + numbers++);
    return mistyped.getLast();
  }

  private boolean errs(int oneIn) {
    return hostile && random.nextInt(oneIn) == 0;
  }

  private String anywhere(String record) {
    return desks.write(random.nextInt(3), record);
  }

  private static String entry(int amount, String waybill, long time) {
    return "add water %d time=%d%s"
        .formatted(amount, time, waybill.isEmpty() ? "" : " name=" + waybill);
  }
}
